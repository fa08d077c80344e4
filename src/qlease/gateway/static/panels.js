// The dashboard's key figures, tables and lists.

import { createHtml, createMeter, createTable, formatCount, formatDuration, formatPercent, sumValues } from "./dom.js";
import { WINDOW_S } from "./history.js";

const STATE_TONES = { queued: "neutral", running: "accent", completed: "good", failed: "bad", cancelled: "warning" };
const OUTCOME_TONES = { consumed: "good", expired: "bad", discarded: "warning" };

const createEmptyNote = (text) => createHtml("p", { class: "empty" }, text);
const createBadge = (tone, text) => createHtml("span", { class: `badge ${tone}` }, text);

/** Returns `[tone, text]` for the worst condition of the cluster. */
export function summarizeHealth(cluster) {
  const problems = [
    ["bad", cluster.shards.filter((shard) => !shard.is_reachable).length, "shard", "unavailable"],
    ["warning", cluster.replicas.filter((replica) => !replica.is_reachable).length, "replica", "unreachable"],
    ["warning", cluster.down_processors.length + cluster.down_links.length, "device", "down"],
    ["warning", cluster.replicas.filter((replica) => !replica.is_voter).length, "replica", "recovering"],
  ];
  const [tone, count, noun, state] = problems.find((problem) => problem[1] > 0) ?? [];
  return count ? [tone, `${count} ${noun}${count === 1 ? "" : "s"} ${state}`] : ["good", "Healthy"];
}

export function createIndicators(cluster, corrections, addedLatency) {
  const capacity = sumValues(cluster.links.map((link) => link.capacity));
  const heraldRate = sumValues(cluster.links.map((link) => link.herald_rate));
  const slotCount = sumValues(cluster.processors.map((processor) => processor.slot_count));
  const occupiedCount = sumValues(cluster.processors.map((processor) => processor.occupied_slot_count));
  const onTimeShare = corrections.onTimeCount / (corrections.onTimeCount + corrections.lateCount);
  const suspended = cluster.suspended_count ? `, ${cluster.suspended_count} suspended` : "";
  return [
    ["Goodput", `${formatCount(cluster.goodput)}/s`, `${formatCount(cluster.rates.operations ?? 0)}/s with local operations`],
    ["Running programs", formatCount(cluster.running_count), `${cluster.queued_count} queued, ${cluster.sampling_count} sampling${suspended}`],
    ["Link load", formatPercent(heraldRate / capacity, 0), `of ${formatCount(capacity)} pairs/s`],
    ["Slot occupancy", formatPercent(occupiedCount / slotCount, 0), `${formatCount(occupiedCount)} of ${formatCount(slotCount)} slots`],
    ["Corrections on time", formatPercent(onTimeShare, 2), `${formatCount(corrections.lateCount)} late in the last ${WINDOW_S} s`, onTimeShare < 0.999 && "warning"],
    ["Added latency, p99", addedLatency?.label ?? "–", "beyond the declared delay"],
  ].map(([title, value, detail, tone]) =>
    createHtml(
      "div",
      { class: `indicator ${tone || ""}` },
      createHtml("span", {}, title),
      createHtml("strong", {}, value),
      createHtml("span", {}, detail),
    ),
  );
}

export function createPairOutcomes(cluster) {
  const getCount = (outcome) => cluster.counters[`pairs_${outcome}`] ?? 0;
  const total = sumValues(Object.keys(OUTCOME_TONES).map(getCount));
  const rows = Object.entries(OUTCOME_TONES).map(([outcome, tone]) => ({ outcome, tone, fraction: getCount(outcome) / total }));
  const renderName = (row) => createHtml("span", {}, createHtml("i", { class: `swatch ${row.tone}` }), row.outcome);
  const columns = [
    { title: "Final state", render: renderName },
    { title: "Pairs", className: "number", render: (row) => formatCount(getCount(row.outcome)) },
    { title: "Share", className: "number", render: (row) => formatPercent(row.fraction, 2) },
    { title: "Per second", className: "number", render: (row) => formatCount(cluster.rates[`pairs_${row.outcome}`] ?? 0) },
  ];
  return [createMeter(total ? rows : []), createTable(columns, rows)];
}

function createReplicaMarker(replica) {
  const state = !replica.is_reachable ? "unreachable" : replica.is_leader ? "leader" : replica.is_voter ? "follower" : "recovering";
  const position = replica.is_reachable ? `, term ${replica.term}, index ${formatCount(replica.applied_index)}` : "";
  const description = `${replica.name}: ${state}${position}`;
  return createHtml("i", { class: `replica ${state}`, role: "img", title: description, "aria-label": description });
}

export function createCoordinatorTable(cluster) {
  const listReplicas = (shard) => cluster.replicas.filter((replica) => replica.shard === shard);
  const rows = [
    { name: "catalog", replicas: listReplicas(null) },
    ...cluster.shards.map((shard) => ({ name: `ledger ${shard.index}`, replicas: listReplicas(shard.index), shard })),
  ];
  const columns = [
    { title: "Group", render: (row) => row.name },
    ...rows[0].replicas.map((replica, index) => ({
      title: `c${replica.coordinator}`,
      className: "center",
      render: (row) => createReplicaMarker(row.replicas[index]),
    })),
    { title: "Programs", className: "number", render: ({ shard }) => (shard ? formatCount(shard.program_count) : "") },
    { title: "Commit", className: "number", render: ({ shard }) => (shard ? `${shard.commit_latency_ms.toFixed(1)} ms` : "") },
  ];
  return createTable(columns, rows);
}

function createProgress(program) {
  if (program.error) return createHtml("div", { class: "error wrapped" }, program.error);
  const fraction = program.acknowledged_operation_count / program.operation_count;
  const meter = createMeter([{ tone: STATE_TONES[program.state], fraction }]);
  return createHtml("div", { class: "progress" }, meter, formatPercent(fraction, 0));
}

export function createProgramTable(programs, now, showsUsers) {
  if (!programs.length) return createEmptyNote("No programs yet. Submit one with qlease run or qlease submit.");
  const renderName = ({ id, name }) => createHtml("span", { title: id, class: name ? "" : "identifier" }, name || id.slice(0, 12));
  const columns = [
    { title: "Program", className: "truncated", render: renderName },
    ...(showsUsers ? [{ title: "User", className: "truncated", render: (program) => program.user }] : []),
    { title: "State", render: (program) => createBadge(STATE_TONES[program.state], program.state) },
    { title: "Progress", render: createProgress },
    { title: "Operations", className: "number", render: (program) => formatCount(program.operation_count) },
    { title: "Remote", className: "number", render: (program) => formatCount(program.remote_operation_count) },
    { title: "Rollbacks", className: "number", render: (program) => formatCount(program.rollback_count) },
    { title: "Elapsed", className: "number", render: (program) => formatDuration((program.finished_at ?? now) - program.submitted_at) },
  ];
  return createTable(columns, programs);
}

export function createRefusals(cluster) {
  if (!cluster.recent_refusals.length) return [createEmptyNote("No recent refusals.")];
  return cluster.recent_refusals.map((refusal) => {
    const age = formatDuration(cluster.time - refusal.refused_at);
    return createHtml(
      "div",
      { class: "refusal" },
      createBadge("warning", refusal.resource),
      createHtml("span", { class: "muted" }, `${refusal.user} · ${formatCount(refusal.count)} refused · last ${age} ago`),
      createHtml("p", {}, refusal.message),
    );
  });
}
