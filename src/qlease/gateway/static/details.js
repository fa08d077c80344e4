// The facts, counts and downloads of a subject: a program, or a batch, which alone has `programs`.

import { buildBlob, parseBatch, readSegments } from "./blobs.js";
import { createHtml, createMeter, createTable, formatCount, formatPercent, sumValues } from "./dom.js";
import { createStageBadge, describePoints } from "./programs.js";

const MAX_OUTCOME_COUNT = 32;

export const isFinal = (subject) => !["queued", "running"].includes(subject.state);

/** Returns the batch with only the first point's `counts`. The blob `body` keeps the others for the downloads. */
async function summarizeBatch(body) {
  const values = parseBatch(body);
  const batch = (await values.next()).value;
  return { ...batch, counts: (await values.next()).value, body };
}

/** A batch has the ID of its first program, and can outlive it. */
export async function fetchSubject(id, fetchJson) {
  const fetchBatch = () => fetchJson(`v1/batches/${id}`, summarizeBatch);
  try {
    const program = await fetchJson(`v1/programs/${id}`);
    return program.points?.first === 0 ? fetchBatch() : program;
  } catch (error) {
    if (error.status !== 404) throw error;
    return fetchBatch().catch(() => Promise.reject(error));
  }
}

// The existence of a program is checked without reading its counts.
const MAX_PROBE_BYTES = 1 << 16;

/** Returns whether the program of a final `subject`, or its first one, has been deleted since it was fetched. */
export async function isDeleted(subject, listing, fetchJson) {
  const { id } = subject.programs?.[0] ?? subject;
  if (listing?.listedIds.has(id) || listing?.missingShards.size) return false;
  return fetchJson(`v1/programs/${id}`, () => false, MAX_PROBE_BYTES).catch((error) => error.status === 404);
}

const describeShare = (part, whole) => `${formatCount(part)} of ${formatCount(whole)}`;
const formatMilliseconds = (seconds) => `${(1000 * seconds).toLocaleString("en-US", { maximumFractionDigits: 3 })} ms`;

/** `program` is the subject, or a batch's first program. */
function listCommonFacts(subject, program) {
  return [
    ["ID", createHtml("code", { id: "details-id" }, subject.id)],
    ["Name", program.name],
    ["User", program.user],
    ["State", createStageBadge(subject)],
    ["Error", subject.error],
    ["Note", subject.is_suspended && "It waits for a device or for capacity, and then resumes from its acknowledged results."],
    ["Sampling", joinSamplingNotes(subject)],
    ["Submitted", new Date(1000 * program.submitted_at).toLocaleString()],
  ];
}

function listBatchFacts(batch) {
  const sumField = (name) => sumValues(batch.programs.map((program) => program[name]));
  return [
    ...listCommonFacts(batch, batch.programs[0]),
    ["Points", `${formatCount(batch.point_count)} in ${formatCount(batch.programs.length)} programs`],
    ["Operations", `${describeShare(batch.acknowledged_operation_count, batch.operation_count)} acknowledged`],
    ["Pairs", `${describeShare(sumField("consumed_pair_count"), sumField("heralded_pair_count"))} consumed`],
    ["Rollbacks", formatCount(sumField("rollback_count"))],
  ];
}

function listProgramFacts(program) {
  const { points, operations_finished_at: committedAt } = program;
  return [
    ...listCommonFacts(program, program),
    ["Points", points && describePoints(points)],
    ["Processors", program.processors?.join(", ")],
    ["Operations", `${describeShare(program.acknowledged_operation_count, program.operation_count)} acknowledged, ${formatCount(program.acknowledged_remote_operation_count)} of them remote`],
    ["Pairs", `${describeShare(program.consumed_pair_count, program.heralded_pair_count)} consumed`],
    ["Rollbacks", formatCount(program.rollback_count)],
    ["Fidelity", program.estimated_fidelity.toPrecision(4)],
    ["Exhausted shots", program.exhausted_shot_count && formatCount(program.exhausted_shot_count)],
    ["Physical time", program.physical_time_s && formatMilliseconds(program.physical_time_s)],
    ["Turnaround", committedAt && formatMilliseconds(committedAt - program.submitted_at)],
  ];
}

const hasPoints = (subject) => Boolean(subject.programs || subject.points);
const getFirstPoint = (subject) => subject.points?.first ?? 0;

const joinSamplingNotes = (subject) => [...new Set((subject.programs ?? [subject]).map((item) => item.sampling_note))].filter(Boolean).join("; ");

/** Returns one table of counts for each point of a program, or for the first point of a batch. */
const listCountTables = (subject) => subject.point_counts ?? [subject.counts ?? []].flat();

const rankOutcomes = (counts) => Object.entries(counts).sort(([a, countA], [b, countB]) => countB - countA || (a < b ? -1 : 1));

function createCounts(subject, point, counts) {
  const outcomes = rankOutcomes(counts);
  if (!outcomes.length) return [];
  const shotCount = sumValues(Object.values(counts));
  const program = subject.programs?.[0] ?? subject;
  const executionCount = program.executions / (program.points?.count ?? 1);
  const columns = [
    { title: "Outcome", className: "identifier wrapped", render: ([outcome]) => outcome },
    { title: "Count", className: "number", render: ([, count]) => formatCount(count) },
    { title: "Share", className: "number", render: ([, count]) => formatPercent(count / shotCount) },
    { title: "", className: "wide", render: ([, count]) => createMeter([{ tone: "accent", fraction: count / outcomes[0][1] }]) },
  ];
  const scope = [
    hasPoints(subject) && `point ${formatCount(point)}`,
    `${formatCount(shotCount)} shots`,
    `${formatCount(executionCount)} execution${executionCount > 1 ? "s" : ""}`,
    outcomes.length > MAX_OUTCOME_COUNT && `the ${MAX_OUTCOME_COUNT} most frequent of ${formatCount(outcomes.length)} outcomes`,
  ];
  const title = createHtml("h2", {}, "Counts ", createHtml("small", {}, scope.filter(Boolean).join(", ")));
  return [title, createTable(columns, outcomes.slice(0, MAX_OUTCOME_COUNT))];
}

export async function createPointCounts(subject, point) {
  let index = getFirstPoint(subject);
  for await (const counts of readCountTables(subject)) if (index++ === point) return createCounts(subject, point, counts);
  return [];
}

/** The key makes the input start again at the first point of another subject. */
function createCountsSection(subject) {
  const [counts] = listCountTables(subject);
  if (!counts) return [];
  const first = getFirstPoint(subject);
  const last = first + (subject.point_count ?? subject.points?.count ?? 1) - 1;
  const section = createHtml("div", { id: "details-counts" }, ...createCounts(subject, first, counts));
  if (first === last) return [section];
  const input = createHtml("input", { id: "details-point", type: "number", required: "", min: first, max: last, value: first });
  return [createHtml("label", { class: "point", "data-key": subject.id }, "Point", input, `of ${formatCount(first)} to ${formatCount(last)}`), section];
}

/** Large counts are outputs too, but the program object already holds them. */
const listOutputs = (subject) => Object.keys(subject.outputs ?? {}).filter((name) => !(name in subject));

export function createDetails(subject) {
  const facts = (subject.programs ? listBatchFacts : listProgramFacts)(subject)
    .filter(([, value]) => value)
    .flatMap(([term, value]) => [createHtml("dt", {}, term), createHtml("dd", {}, value)]);
  const countNames = listCountTables(subject).length ? ["counts.csv"] : [];
  const names = [subject.programs ? "batch.json" : "program.json", ...countNames, "results.ndjson", "pairs.ndjson", ...listOutputs(subject)];
  const buttons = names.map((name) => createHtml("button", { type: "button", "data-download": name }, name));
  return [createHtml("dl", {}, ...facts), createHtml("p", { class: "downloads" }, "Download", ...buttons), ...createCountsSection(subject)];
}

async function* readCountTables(subject) {
  if (!subject.programs) return yield* listCountTables(subject);
  const values = parseBatch(subject.body);
  await values.next();
  yield* values;
}

/** An outcome has only digits and spaces, so only the note needs escaping. */
async function* formatCountsCsv(subject) {
  const note = joinSamplingNotes(subject);
  const noteCell = note && `,"${note.replaceAll('"', '""')}"`;
  yield `${hasPoints(subject) ? "point," : ""}outcome,count${note && ",sampling_note"}\n`;
  let point = getFirstPoint(subject);
  for await (const counts of readCountTables(subject)) {
    const pointCell = hasPoints(subject) ? `${point++},` : "";
    yield rankOutcomes(counts).map(([outcome, count]) => `${pointCell}"${outcome}",${count}${noteCell}\n`).join("");
  }
}

/** Returns the blob of a download. A batch has the lines of each program in turn, with its ID as `program`. */
export async function buildDownload(subject, name, fetchBlob) {
  if (listOutputs(subject).includes(name)) return fetchBlob(`v1/programs/${subject.id}/outputs/${encodeURIComponent(name)}`);
  if (name === "counts.csv") return buildBlob(formatCountsCsv(subject));
  if (name.endsWith(".json")) return subject.body ?? new Blob([JSON.stringify(subject)]);
  const fetchLines = ({ id }) => fetchBlob(`v1/programs/${id}/${name.split(".")[0]}`);
  if (!subject.programs) return fetchLines(subject);
  const storedCount = sumValues(subject.programs.map((program) => program.points.count));
  if (storedCount < subject.point_count) throw new Error(`the batch has only ${describeShare(storedCount, subject.point_count)} points`);
  const blobs = [];
  for (const program of subject.programs) {
    for await (const text of readSegments(await fetchLines(program), "\n")) {
      blobs.push(new Blob([text.replace(/^\{/gm, `{"program":"${program.id}",`)]));
    }
  }
  return new Blob(blobs);
}
