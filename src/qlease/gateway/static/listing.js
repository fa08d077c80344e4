// Turns listed programs into the table's rows, with one row for all programs of a batch, and fetches pages of rows.

import { sumValues } from "./dom.js";

const PAGE_ROW_COUNT = 100;
// A page has fewer rows if its batches have more programs than this.
const MAX_PAGE_PROGRAM_COUNT = 1024;
const PROGRAMS_PER_REQUEST = 128;
// The programs of a batch are looked for up to this long before its oldest listed one.
const BATCH_SPAN_S = 60;
const ID_DIGIT_COUNT = 24;
const MAX_BATCH_PROGRAM_COUNT = 128;

/** `before` is the cursor of the listing. The programs of `shownIds` may be older, but their batches are on earlier pages. */
export const FIRST_PAGE = { before: null, shownIds: new Set() };

export const FIRST_QUERY = `limit=${PROGRAMS_PER_REQUEST}`;

export const subtractFromId = (id, count) => BigInt.asUintN(4 * ID_DIGIT_COUNT, BigInt(`0x${id}`) - BigInt(count)).toString(16).padStart(ID_DIGIT_COUNT, "0");

/** A batch's programs have consecutive IDs, and all but the last have equally many points. Returns null if it is unknown. */
function findBatchId({ id, points }, programs) {
  if (!points) return null;
  if (points.first === 0 || points.first + points.count < points.total) return subtractFromId(id, Math.round(points.first / points.count));
  for (let distance = 1; distance < MAX_BATCH_PROGRAM_COUNT; distance++) {
    const earlier = programs.get(subtractFromId(id, distance));
    if (earlier?.points?.total === points.total && earlier.points.first + distance * earlier.points.count === points.first) return findBatchId(earlier, programs);
  }
  return null;
}

function buildRow(id, isBatch, programs) {
  const times = programs.map((program) => program.submitted_at);
  const pointCount = sumValues(programs.map((program) => program.points?.count ?? 0));
  const isPartial = pointCount < (programs[0].points?.total ?? 0);
  return { id, isBatch, programs, pointCount, isPartial, oldestAt: Math.min(...times), newestAt: Math.max(...times) };
}

/** Returns the rows of `listed`, newest first. Of two copies of a program, the earlier one counts. */
export function groupPrograms(listed) {
  const programs = new Map([...listed].reverse().map((program) => [program.id, program]));
  const groups = new Map();
  for (const program of programs.values()) {
    const batchId = findBatchId(program, programs);
    const id = batchId ?? program.id;
    if (!groups.has(id)) groups.set(id, { isBatch: batchId !== null, members: [] });
    groups.get(id).members.push(program);
  }
  return [...groups].map(([id, { isBatch, members }]) => buildRow(id, isBatch, members)).sort((first, second) => second.newestAt - first.newestAt);
}

/** Returns the page that follows `page`, which shows `programs` and ends at the time `before`. */
export const createNextPage = (page, programs, before) => ({ before, shownIds: new Set([...page.shownIds, ...programs.map((program) => program.id)]) });

/** Returns `{programs, nextBefore}`, where `nextBefore` is null on the last page. `listPrograms(query)` sends one request. */
export async function fetchPage(page, listPrograms) {
  const listed = [];
  for (let before = page.before; ; ) {
    const programs = await listPrograms(before === null ? FIRST_QUERY : `${FIRST_QUERY}&before=${before}`);
    listed.push(...programs);
    before = programs.length < PROGRAMS_PER_REQUEST ? null : programs.at(-1).submitted_at;
    const rows = groupPrograms(listed.filter((program) => !page.shownIds.has(program.id)));
    const mayContinue = (row) => before !== null && row.isPartial && row.oldestAt - before < BATCH_SPAN_S;
    const openIndex = rows.findIndex(mayContinue);
    const closedCount = openIndex < 0 ? rows.length : openIndex;
    const isFull = closedCount >= PAGE_ROW_COUNT || (listed.length >= MAX_PAGE_PROGRAM_COUNT && rows.length > 0);
    if (before !== null && !isFull) continue;
    // Programs from before release 0.6.0 can share a time, which a cursor cannot divide.
    const lastAt = rows[Math.min(Math.max(closedCount, 1), PAGE_ROW_COUNT) - 1]?.newestAt;
    const kept = rows.filter((row) => row.newestAt >= lastAt).flatMap((row) => row.programs);
    return { programs: kept, nextBefore: before === null && rows.at(-1)?.newestAt === lastAt ? null : lastAt };
  }
}
