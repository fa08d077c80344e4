// The testbed's graph. Its elements are created once and then updated, so that tooltips stay open.

import { createSvg, formatCount, formatPercent } from "./dom.js";
import { computeLayout, isWrapAround } from "./layout.js";

const GRID_SPACING = 60;
const GRAPH_SPACING = 80;
const RADIUS = 14;
const STUB_LENGTH = 34;
// Above this many processors, labels are too small to read and thin lines to see.
const MAX_LABELED_COUNT = 400;
const MINIMUM_SIZE = [380, 220];

const getTone = (device) => (device.is_down ? "bad" : device.is_drained ? "warning" : "");
const describeState = (device) => (device.is_down ? " (down)" : device.is_drained ? " (drained)" : "");

export class Topology {
  constructor(svg, cluster) {
    const links = cluster.links.map((link) => link.ends);
    const { points, columnCount } = computeLayout(cluster.processors.length, links);
    const spacing = columnCount === null ? GRAPH_SPACING : GRID_SPACING;
    const positions = points.map((point) => point.map((coordinate) => coordinate * spacing));
    this.links = links.map((ends) => createLink(ends, positions, isWrapAround(ends, columnCount)));
    this.processors = positions.map(createProcessor);
    svg.classList.toggle("dense", positions.length > MAX_LABELED_COUNT);
    svg.setAttribute("viewBox", computeViewBox(positions));
    svg.replaceChildren(...this.links, ...this.processors);
  }

  update(cluster) {
    if (cluster.devices_version === this.version) return;
    this.version = cluster.devices_version;
    cluster.links.forEach((link, index) => updateLink(this.links[index], link));
    cluster.processors.forEach((processor, index) => updateProcessor(this.processors[index], processor));
  }
}

function computeViewBox(positions) {
  const [[left, width], [top, height]] = [STUB_LENGTH + 2, RADIUS + 4].map((margin, axis) => {
    const coordinates = positions.map((position) => position[axis]);
    const [low, high] = [Math.min(...coordinates), Math.max(...coordinates)];
    const size = Math.max(high - low + 2 * margin, MINIMUM_SIZE[axis]);
    return [(low + high - size) / 2, size];
  });
  return `${left} ${top} ${width} ${height}`;
}

/** A link that wraps around its row is drawn as a stub at each end. */
function createLink([low, high], positions, isStub) {
  const [from, to] = [positions[low], positions[high]];
  const path = isStub ? `M${from}h${-STUB_LENGTH}M${to}h${STUB_LENGTH}` : `M${from}L${to}`;
  return createSvg("path", { d: path }, createSvg("title"));
}

function createProcessor(position, index) {
  return createSvg(
    "g",
    { transform: `translate(${position})` },
    createSvg("title"),
    createSvg("circle", { class: "body", r: RADIUS }),
    createSvg("circle", { class: "slots", r: RADIUS, pathLength: 1, transform: "rotate(-90)" }),
    createSvg("text", {}, String(index)),
  );
}

function updateLink(element, link) {
  const load = link.herald_rate / link.capacity;
  element.setAttribute("class", `link ${getTone(link)}`);
  element.style.setProperty("--load", Math.min(1, load).toFixed(3));
  element.firstChild.textContent =
    `Link ${link.ends.join("–")}${describeState(link)}\n` +
    `${formatCount(link.herald_rate)} of ${formatCount(link.capacity)} pairs/s (${formatPercent(load, 0)})\n` +
    `Backlog ${link.backlog_s.toFixed(1)} s`;
}

function updateProcessor(element, processor) {
  element.setAttribute("class", `processor ${getTone(processor)}`);
  element.querySelector(".slots").style.strokeDasharray = `${processor.occupied_slot_count / processor.slot_count} 1`;
  element.firstChild.textContent =
    `Processor ${processor.index}${describeState(processor)}\n` +
    `${processor.occupied_slot_count.toFixed(1)} of ${processor.slot_count} slots in use\n` +
    `${processor.used_data_qubit_count} of ${processor.data_qubit_count} data qubits\n` +
    `${processor.program_count} programs, round trip ${processor.round_trip_ms.toFixed(1)} ms`;
}
