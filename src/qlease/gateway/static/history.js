// The samples that this page has collected, and statistics over the recent ones.

import { sumValues } from "./dom.js";

export const HISTORY_S = 300;
export const WINDOW_S = 10;

export class History {
  samples = [];

  add(cluster) {
    if (this.samples.length && cluster.time <= this.samples.at(-1).time) return;
    this.samples = this.samples.filter((sample) => sample.time >= cluster.time - HISTORY_S);
    this.samples.push({
      time: cluster.time,
      goodput: cluster.goodput,
      heraldRate: cluster.rates.pairs_heralded ?? 0,
      counts: [cluster.on_time_count, cluster.late_count, ...cluster.added_latency_counts],
    });
  }

  /** Returns the corrections of the last `WINDOW_S`. The catalog's counts restart from 0 at each of its elections. */
  countRecentCorrections() {
    const latest = this.samples.at(-1);
    const recent = this.samples.filter((sample) => sample.time >= latest.time - WINDOW_S);
    const totals = latest.counts.map(() => 0);
    recent.slice(1).forEach(({ counts }, index) => {
      const previous = recent[index].counts;
      const hasRestarted = counts[0] < previous[0];
      counts.forEach((count, column) => (totals[column] += Math.max(0, count - (hasRestarted ? 0 : previous[column] ?? 0))));
    });
    const [onTimeCount, lateCount, ...bucketCounts] = totals;
    return { onTimeCount, lateCount, bucketCounts };
  }
}

/** Returns `{milliseconds, label}` for the bucket that holds `quantile`, or null without data. The last bound is null. */
export function findQuantile(bucketCounts, bounds, quantile) {
  let remaining = sumValues(bucketCounts) * quantile;
  if (remaining === 0) return null;
  const index = bucketCounts.findIndex((count) => (remaining -= count) <= 0);
  const milliseconds = bounds[index] ?? bounds.at(-2);
  return { milliseconds, label: `${bounds[index] === null ? ">" : "≤"} ${milliseconds} ms` };
}
