// The table of programs and batches.

import { createBadge, createHtml, createMeter, createTable, formatCount, formatDuration, formatPercent, sumValues } from "./dom.js";

const STATE_TONES = { queued: "neutral", running: "accent", sampling: "accent", suspended: "warning", completed: "good", failed: "bad", cancelled: "warning", partial: "neutral" };
// A batch has the first of these stages that any of its programs has.
const STAGE_PRECEDENCE = ["running", "sampling", "suspended", "queued", "failed", "cancelled", "completed"];

export const PROGRAM_ID_PATTERN = /^[0-9a-f]{24}$/;

export const isFinished = (program) => program.finished_at !== null;

function getStage(program) {
  if (program.state !== "running") return program.state;
  return program.is_suspended ? "suspended" : program.operations_finished_at ? "sampling" : "running";
}

export const createStageBadge = (program) => createBadge(STATE_TONES[getStage(program)], getStage(program));

export const describePoints = ({ first, count, total }) =>
  `${formatCount(first)} to ${formatCount(first + count - 1)} of a batch of ${formatCount(total)}`;

const sumField = (row, name) => sumValues(row.programs.map((program) => program[name]));

/** A batch of which only some completed programs are listed may have failed or deleted ones. */
function getRowStage(row) {
  const stages = row.programs.map(getStage);
  const stage = STAGE_PRECEDENCE.find((candidate) => stages.includes(candidate));
  return row.isPartial && stage === "completed" ? "partial" : stage;
}

function describeRow({ isBatch, isPartial, pointCount, programs: [{ name, points }] }) {
  if (!isBatch) return [name, points && `(points ${describePoints(points)})`].filter(Boolean).join(" ");
  const listed = isPartial ? `, ${formatCount(pointCount)} of them listed` : "";
  return `${name ?? ""} (batch of ${formatCount(points.total)} point${points.total > 1 ? "s" : ""}${listed})`.trim();
}

function createProgress(row) {
  const error = row.programs.find((program) => program.error)?.error;
  if (error) return createHtml("div", { class: "error wrapped" }, error);
  const fraction = sumField(row, "acknowledged_operation_count") / sumField(row, "operation_count");
  const meter = createMeter([{ tone: STATE_TONES[getRowStage(row)], fraction }]);
  return createHtml("div", { class: "progress" }, meter, formatPercent(fraction, 0), row.isPartial ? " of those listed" : "");
}

/** Returns the rows that match `filter`: the unfinished ones first, and then the newest first. */
export function selectRows(rows, filter) {
  const listTexts = (row) => [row.id, getRowStage(row), ...row.programs.flatMap((program) => [program.id, program.name ?? "", program.user])];
  return rows
    .filter((row) => listTexts(row).some((text) => text.toLowerCase().includes(filter.toLowerCase())))
    .sort((first, second) => first.programs.every(isFinished) - second.programs.every(isFinished));
}

/** Says why a table has no rows. `missingGroups` names the shards that the listing lacks. */
export function describeEmptyTable(filter, pageNumber, missingGroups) {
  const mismatch = filter && `No program on page ${pageNumber} matches "${filter}".`;
  if (missingGroups) return `${mismatch} The programs of ${missingGroups} cannot be listed now.`.trim();
  if (mismatch) return `${mismatch} Only a whole ID is looked up on every page.`;
  return pageNumber > 1 ? "No older programs." : "No programs yet. Submit one with qlease run or qlease submit.";
}

export function createProgramTable(rows, now, showsUsers) {
  const createSumColumn = (title, name) => ({ title, className: "number", render: (row) => formatCount(sumField(row, name)) });
  const getEndTime = (row) => Math.max(...row.programs.map((program) => program.finished_at ?? now));
  const columns = [
    { title: "ID", className: "identifier", render: ({ id }) => createHtml("a", { href: `#program=${id}`, draggable: false }, id) },
    { title: "Name", className: "wrapped name", render: describeRow },
    ...(showsUsers ? [{ title: "User", className: "wrapped user", render: (row) => row.programs[0].user }] : []),
    { title: "State", className: "state", render: (row) => createBadge(STATE_TONES[getRowStage(row)], getRowStage(row)) },
    { title: "Progress", className: "completion", render: createProgress },
    createSumColumn("Operations", "operation_count"),
    createSumColumn("Remote", "remote_operation_count"),
    createSumColumn("Rollbacks", "rollback_count"),
    { title: "Elapsed", className: "number elapsed", render: (row) => formatDuration(getEndTime(row) - row.oldestAt) },
  ];
  return createTable(columns, rows, (row) => row.id);
}
