// Positions for the processors of any graph, in units of one link length.

const MAX_PIVOT_COUNT = 100;
const ITERATION_COUNT = 40;
const MAX_SINGLE_ROW_LENGTH = 4;
const MIN_SEPARATION = 0.55;
const MAX_SEPARATION_CHECK_COUNT = 2e7;
// The panel is about this much wider than it is tall.
const ASPECT_RATIO = 1.6;

/** Returns `{points, columnCount}`. `columnCount` is null unless the graph is a grid. Each link is `[low, high]`. */
export function computeLayout(nodeCount, links) {
  const columnCount = findColumnCount(nodeCount, links);
  if (columnCount === null) return { points: minimizeStress(nodeCount, links), columnCount };
  const points = Array.from({ length: nodeCount }, (_, index) => [index % columnCount, Math.floor(index / columnCount)]);
  return { points, columnCount };
}

export function isWrapAround([low, high], columnCount) {
  return columnCount > 2 && low % columnCount === 0 && high === low + columnCount - 1;
}

function findColumnCount(nodeCount, links) {
  for (let columnCount = 1; columnCount <= nodeCount; columnCount++) {
    const isLongLine = (columnCount === 1 || columnCount === nodeCount) && nodeCount > MAX_SINGLE_ROW_LENGTH;
    if (nodeCount % columnCount !== 0 || isLongLine || (columnCount === 1 && nodeCount > 1)) continue;
    const isGridLink = ([low, high]) =>
      high === low + columnCount || (high === low + 1 && high % columnCount !== 0) || isWrapAround([low, high], columnCount);
    if (links.every(isGridLink)) return columnCount;
  }
  return null;
}

/** Stochastic gradient descent on the difference between drawn distance and hop count. It is deterministic. */
function minimizeStress(nodeCount, links) {
  const terms = listDistanceTerms(nodeCount, links);
  const drawRandom = createRandom();
  const points = Array.from({ length: nodeCount }, () => [drawRandom(), drawRandom()]);
  const initialStep = terms.reduce((largest, term) => Math.max(largest, term[2]), 1) ** 2;
  for (let iteration = 0; iteration < ITERATION_COUNT; iteration++) {
    const step = initialStep * (0.02 / initialStep) ** (iteration / (ITERATION_COUNT - 1));
    for (let count = 0; count < terms.length; count++) {
      const [first, second, distance] = terms[Math.floor(drawRandom() * terms.length)];
      moveTowardDistance(points[first], points[second], distance, Math.min(1, step / distance ** 2));
    }
  }
  return separatePoints(stretchToPanel(alignWithAxes(points)));
}

const measureDistance = (from, to) => Math.sqrt((to[0] - from[0]) ** 2 + (to[1] - from[1]) ** 2);

/** Moves both points, removing `fraction` of the difference between their distance and `distance`. */
function moveTowardDistance(from, to, distance, fraction) {
  const length = measureDistance(from, to) || 1e-6;
  for (const axis of [0, 1]) {
    const shift = (fraction * (length - distance) * (to[axis] - from[axis])) / (2 * length);
    from[axis] += shift;
    to[axis] -= shift;
  }
}

function stretchToPanel(points) {
  const [width, height] = [0, 1]
    .map((axis) => points.map((point) => point[axis]))
    .map((coordinates) => Math.max(...coordinates) - Math.min(...coordinates));
  const factor = Math.max(1, (ASPECT_RATIO * height) / width);
  return points.map(([x, y]) => [x * factor, y]);
}

/** Pushes apart points that would overlap, such as the leaves of one hub. */
function separatePoints(points) {
  const passCount = Math.min(ITERATION_COUNT, MAX_SEPARATION_CHECK_COUNT / points.length ** 2);
  for (let pass = 0; pass < passCount; pass++) {
    points.forEach((from, index) => {
      for (const to of points.slice(0, index)) {
        if (measureDistance(from, to) < MIN_SEPARATION) moveTowardDistance(from, to, MIN_SEPARATION, 1);
      }
    });
  }
  return points;
}

/** Returns `[node, node, hop count]` for every link, and from evenly spaced pivots to every other node. */
function listDistanceTerms(nodeCount, links) {
  const neighbors = Array.from({ length: nodeCount }, () => []);
  for (const [low, high] of links) {
    neighbors[low].push(high);
    neighbors[high].push(low);
  }
  const terms = links.map(([low, high]) => [low, high, 1]);
  for (let pivot = 0; pivot < nodeCount; pivot += Math.ceil(nodeCount / MAX_PIVOT_COUNT)) {
    const distances = new Map([[pivot, 0]]);
    for (const [node, distance] of distances) {
      for (const neighbor of neighbors[node]) if (!distances.has(neighbor)) distances.set(neighbor, distance + 1);
    }
    const disconnectedDistance = Math.max(Math.sqrt(nodeCount), ...distances.values());
    for (let node = 0; node < nodeCount; node++) {
      if (node !== pivot) terms.push([pivot, node, distances.get(node) ?? disconnectedDistance]);
    }
  }
  return terms;
}

/** Rotates the principal axis to the horizontal. */
function alignWithAxes(points) {
  const computeMean = (getValue) => points.reduce((total, point) => total + getValue(point), 0) / points.length;
  const [meanX, meanY] = [computeMean(([x]) => x), computeMean(([, y]) => y)];
  const covariance = computeMean(([x, y]) => (x - meanX) * (y - meanY));
  const angle = Math.atan2(2 * covariance, computeMean(([x, y]) => (x - meanX) ** 2 - (y - meanY) ** 2)) / 2;
  const [cosine, sine] = [Math.cos(angle), Math.sin(angle)];
  return points.map(([x, y]) => [x * cosine + y * sine, y * cosine - x * sine]);
}

/** The Park-Miller generator, with a fixed seed. */
function createRandom() {
  let state = 12345;
  return () => (state = (state * 48271) % 2147483647) / 2147483647;
}
