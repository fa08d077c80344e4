// The health badge and the table of the coordinators' processes, both from `/statusz`.

import { createHtml, createTable, formatCount } from "./dom.js";

const MAX_NAMED_COUNT = 6;

function joinNames(names) {
  const omittedCount = names.length - MAX_NAMED_COUNT;
  return names.slice(0, MAX_NAMED_COUNT).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
}

const countNouns = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

/** Returns `{tone, title, detail}` for each problem, the worst first. `cluster` is null while the catalog is silent. */
export function listProblems({ nodes, outages, low_disk: lowDisk }, cluster) {
  const problems = outages.map(({ group, message }) => ({ tone: "bad", title: `${group} has no leader`, detail: message, needsOperator: true }));
  if (lowDisk) problems.push({ tone: "bad", title: "Low disk", detail: lowDisk });
  const add = (tone, title, names) => names.length && problems.push({ tone, title, detail: joinNames(names) });
  const listNames = (selected) => selected.map((node) => node.name);
  const down = nodes.filter((node) => node.state === "unreachable");
  for (const role of ["relay", "sampler"]) {
    const members = nodes.filter((node) => node.role === role);
    if (members.every((node) => down.includes(node))) add("bad", `No ${role} answers`, listNames(members));
  }
  const isLost = (coordinator) => nodes.every((node) => node.coordinator !== coordinator || down.includes(node));
  const lost = [...new Set(down.map((node) => node.coordinator))].filter((index) => index !== null && isLost(index));
  add("warning", `${countNouns(lost.length, "coordinator")} unreachable`, lost.map((index) => `c${index}`));
  for (const [noun, ...roles] of [["replica", "catalog", "ledger"], ["scheduler"], ["gateway"], ["relay"], ["sampler"], ["worker"], ["spare"]]) {
    const selected = down.filter((node) => [noun, ...roles].includes(node.role) && !lost.includes(node.coordinator));
    add("warning", `${countNouns(selected.length, noun)} unreachable`, listNames(selected));
  }
  const devices = [
    ...(cluster?.down_processors ?? []).map((index) => `processor ${index}`),
    ...(cluster?.down_links ?? []).map((ends) => `link ${ends.join("-")}`),
  ];
  add("warning", `${countNouns(devices.length, "device")} down`, devices);
  const recovering = nodes.filter((node) => node.state === "recovering");
  add("warning", `${countNouns(recovering.length, "replica")} recovering`, listNames(recovering));
  const { change, phase, blockers } = cluster?.map ?? {};
  if (change) problems.push({ tone: "warning", title: "Change in progress", detail: [`${change}: ${phase}`, ...blockers].join("; ") });
  return problems;
}

/** Backticks in `detail` enclose commands. If only an operator can run them, others get just the sentences before the first. */
export function createProblem({ tone, title, detail, needsOperator }, isOperator) {
  const text = isOperator || !needsOperator || !detail.includes("`") ? detail : `${detail.split("`")[0].match(/^.*\. /)?.[0] ?? ""}An operator must intervene.`;
  const parts = text.split("`").map((part, index) => (index % 2 ? createHtml("code", {}, part) : part));
  return createHtml("p", { class: tone }, createHtml("strong", {}, title), ...(text ? [": ", ...parts] : []));
}

function createNodeMarker(node) {
  const description = `${node.name}: ${node.state}`;
  return createHtml("i", { class: `node ${node.state}`, role: "img", title: description, "aria-label": description });
}

export function createNodeTable(nodes, shards) {
  const getGroup = (node) => node.name.replace(/-c\d+$/, "");
  const rows = [...new Set(nodes.filter((node) => node.coordinator !== null).map(getGroup))].map((group) => ({
    group,
    members: nodes.filter((node) => getGroup(node) === group),
    shard: shards.find((shard) => group === `ledger-${shard.index}` && shard.is_reachable),
  }));
  const columns = [
    { title: "Group", render: (row) => row.group },
    ...rows[0].members.map((node, index) => ({
      title: `c${node.coordinator}`,
      className: "center",
      render: (row) => createNodeMarker(row.members[index]),
    })),
    { title: "Programs", className: "number", render: ({ shard }) => (shard ? formatCount(shard.program_count) : "") },
    { title: "Commit", className: "number", render: ({ shard }) => (shard ? `${shard.commit_latency_ms.toFixed(1)} ms` : "") },
  ];
  return createTable(columns, rows);
}
