// Fetches the programs of a batch that a page of the listing lacks, so that its row shows the whole batch.

import { parseBatch } from "./blobs.js";
import { groupPrograms, subtractFromId } from "./listing.js";
import { isFinished } from "./programs.js";

// A lookup reads up to 128 programs, each of which counts toward the user's request rate.
const MAX_LOOKUPS_PER_REFRESH = 2;
// A response is read only this far, because the counts that follow its programs can have gigabytes.
const MAX_RESPONSE_BYTES = 4 << 20;

const parsePrograms = async (blob) => (await parseBatch(blob).next()).value.programs;

/** Returns the programs of the batch of `row`, or none if they do not exist. */
async function fetchMembers(row, fetchJson) {
  try {
    // The points of a batch's last program do not determine the batch's ID, but those of its predecessor do.
    const { id } = row.isBatch ? row : groupPrograms([await fetchJson(`v1/programs/${subtractFromId(row.id, 1)}`)])[0];
    return await fetchJson(`v1/batches/${id}`, parsePrograms, MAX_RESPONSE_BYTES);
  } catch (error) {
    if (error.status === 404) return [];
    throw error;
  }
}

export class BatchCache {
  /** By the ID of a partial row, the programs of its last lookup. The least recently fetched come first. */
  membersById = new Map();

  /** Returns `listed` and the known other programs of its batches. Sends no request if `fetchJson` is null. */
  async addMembers(listed, fetchJson) {
    const listedIds = new Set(listed.map((program) => program.id));
    const rows = new Map(groupPrograms(listed).filter((row) => row.isPartial).map((row) => [row.id, row]));
    for (const id of this.membersById.keys()) if (!rows.has(id)) this.membersById.delete(id);
    const isCurrent = (program) => listedIds.has(program.id) || isFinished(program);
    const isOutdated = (id) => {
      const members = this.membersById.get(id);
      const lacksListed = members.length && rows.get(id).programs.some((program) => !members.some((member) => member.id === program.id));
      return lacksListed || !members.every(isCurrent);
    };
    const dueIds = [...[...rows.keys()].filter((id) => !this.membersById.has(id)), ...[...this.membersById.keys()].filter(isOutdated)];
    const fetched = [];
    for (const id of fetchJson ? dueIds.slice(0, MAX_LOOKUPS_PER_REFRESH) : []) {
      // After a failure the row stays partial, and the next refresh repeats the lookup.
      const members = await fetchMembers(rows.get(id), fetchJson).catch(() => null);
      if (!members) break;
      this.membersById.delete(id);
      this.membersById.set(id, members);
      fetched.push(...members);
    }
    return [...listed, ...fetched, ...[...this.membersById.values()].flat().filter(isFinished)];
  }
}
