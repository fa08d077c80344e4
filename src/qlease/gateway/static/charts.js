// The goodput and latency charts, drawn in the pixel coordinates of their SVG elements.

import { createSvg, formatCompact, formatPercent, sumValues } from "./dom.js";
import { HISTORY_S } from "./history.js";

const TIME_SPANS_S = [30, 60, 120, HISTORY_S];
// Samples further apart than this are not joined, because nothing is known about the time between them.
const MAX_GAP_S = 5;

const createLabel = (x, y, anchor, text, className = "") =>
  createSvg("text", { x, y, "text-anchor": anchor, class: className }, text);

const createBar = (x, y, width, height, tone, ...children) =>
  createSvg("rect", { x, y, width: Math.max(0, width), height, rx: 2, class: `bar ${tone}` }, ...children);

/** Returns round values from 0 to at least `maximum`. */
function listTicks(maximum) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum / 5));
  const step = [1, 2, 5, 10].find((factor) => factor * magnitude * 5 >= maximum) * magnitude;
  return Array.from({ length: Math.ceil(maximum / step) + 1 }, (_, index) => index * step);
}

function splitAtGaps(samples) {
  const runs = [];
  samples.forEach((sample, index) => {
    if (index === 0 || sample.time - samples[index - 1].time > MAX_GAP_S) runs.push([]);
    runs.at(-1).push(sample);
  });
  return runs;
}

export function drawGoodput(svg, samples) {
  const [left, right, top, bottom] = [38, svg.clientWidth - 12, 8, svg.clientHeight - 20];
  const now = samples.at(-1).time;
  const spanS = TIME_SPANS_S.find((span) => span >= now - samples[0].time);
  const ticks = listTicks(Math.max(10, ...samples.map((sample) => Math.max(sample.goodput, sample.heraldRate))));
  const scaleX = (time) => right - ((now - time) / spanS) * (right - left);
  const scaleY = (value) => bottom - (value / ticks.at(-1)) * (bottom - top);
  const buildPath = (run, field) => `M${run.map((sample) => [scaleX(sample.time), scaleY(sample[field])]).join("L")}`;
  svg.replaceChildren(
    ...ticks.flatMap((tick) => [
      createSvg("path", { class: "gridline", d: `M${left} ${scaleY(tick)}H${right}` }),
      createLabel(left - 7, scaleY(tick) + 4, "end", formatCompact(tick)),
    ]),
    ...[6, 5, 4, 3, 2, 1, 0]
      .map((index) => (index * spanS) / 6)
      .map((age) => createLabel(scaleX(now - age), bottom + 16, "middle", age ? `−${age} s` : "now")),
    ...splitAtGaps(samples).flatMap((run) => [
      createSvg("path", { class: "area accent", d: `${buildPath(run, "goodput")}V${bottom}H${scaleX(run[0].time)}Z` }),
      createSvg("path", { class: "line neutral", d: buildPath(run, "heraldRate") }),
      createSvg("path", { class: "line accent", d: buildPath(run, "goodput") }),
    ]),
  );
}

/** Returns `[label, declared delay]` for paths from one processor through a coordinator to another. */
function listPathDelays(processors) {
  const roundTrips = processors.map((processor) => processor.round_trip_ms).sort((first, second) => first - second);
  const computeMean = (values) => sumValues(values) / values.length;
  return [
    ["Shortest path", computeMean(roundTrips.slice(0, 2))],
    ["Mean path", computeMean(roundTrips)],
    ["Longest path", computeMean(roundTrips.slice(-2))],
  ];
}

export function drawLatencyBudget(svg, processors, lifetimeMs, addedMs) {
  const [left, right, top, rowHeight] = [88, svg.clientWidth - 62, 22, 24];
  const paths = listPathDelays(processors);
  const maximum = Math.max(lifetimeMs, paths.at(-1)[1] + addedMs);
  const scaleWidth = (milliseconds) => (milliseconds / maximum) * (right - left);
  const [limitX, bottom] = [left + scaleWidth(lifetimeMs), top + paths.length * rowHeight];
  svg.replaceChildren(
    ...paths.flatMap(([label, declaredMs], index) => {
      const y = top + index * rowHeight;
      return [
        createLabel(0, y + 12, "start", label),
        createBar(left, y, scaleWidth(lifetimeMs), 16, ""),
        createBar(left, y, scaleWidth(declaredMs), 16, "accent"),
        createBar(left + scaleWidth(declaredMs), y, scaleWidth(addedMs), 16, "secondary"),
        createLabel(svg.clientWidth, y + 12, "end", `${(declaredMs + addedMs).toFixed(1)} ms`, "value"),
      ];
    }),
    ...listTicks(maximum)
      .filter((tick) => tick <= maximum)
      .map((tick) => createLabel(left + scaleWidth(tick), bottom + 10, "middle", formatCompact(tick))),
    createSvg("path", { class: "limit", d: `M${limitX} 4V${bottom - 4}` }),
    createLabel(limitX - 6, 13, "end", `pair lifetime ${+lifetimeMs.toFixed(2)} ms`, "limit-label"),
  );
}

export function drawLatencyHistogram(svg, bucketCounts, bounds) {
  const [left, top, bottom] = [88, 16, svg.clientHeight - 18];
  const width = (svg.clientWidth - left) / bounds.length;
  const labelStride = Math.ceil(34 / width);
  const [total, largest] = [sumValues(bucketCounts), Math.max(1, ...bucketCounts)];
  svg.replaceChildren(
    createLabel(0, bottom - 2, "start", "Added latency"),
    createLabel(0, bottom + 14, "start", "up to (ms)"),
    createSvg("path", { class: "gridline", d: `M${left} ${bottom}H${svg.clientWidth}` }),
    ...bounds.flatMap((bound, index) => {
      const count = bucketCounts[index] ?? 0;
      const height = count && Math.max(1, (count / largest) * (bottom - top));
      const center = left + (index + 0.5) * width;
      const share = count / total >= 0.01 && labelStride === 1 ? formatPercent(count / total, 0) : "";
      return [
        createBar(center - width / 2 + 3, bottom - height, width - 6, height, "secondary", createSvg("title", {}, `${count}`)),
        createLabel(center, bottom - height - 4, "middle", share, "value"),
        createLabel(center, bottom + 14, "middle", index % labelStride ? "" : `${bound ?? "∞"}`),
      ];
    }),
  );
}
