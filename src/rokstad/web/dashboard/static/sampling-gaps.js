// Tells a slow sensor's missed samples from the seconds between its samples.

// The resolution of a phase, which is finer than one second of the longest sampling interval.
const TICKS_PER_INTERVAL = 2 ** 20;
const BREAK_FACTOR = 5;

// Returns the runs of consecutive rows that satisfy `predicate`.
export function findRuns(rows, predicate) {
  const runs = [];
  rows.forEach((row, index) => {
    if (!predicate(row)) return;
    if (index === 0 || !predicate(rows[index - 1])) runs.push([]);
    runs.at(-1).push(row);
  });
  return runs;
}

// Negative if `row` has more samples than its length accounts for.
function countMissingSamples(row) {
  return (row.ok_count + row.no_reading_count) / row.intervalSeconds - row.ok_count;
}

// Returns the whole samples that each row lacks on a regular schedule. If the sampling interval does
// not divide a row, its expected count depends on the schedule's phase, so the best fit is used.
function countScheduleDeficits(rows) {
  const edges = [0];
  for (const row of rows) {
    const seconds = row.ok_count + row.no_reading_count + row.undecoded_count + row.lost_count;
    edges.push(edges.at(-1) + seconds / row.intervalSeconds);
  }
  const ticks = edges.map((edge) => Math.round(edge * TICKS_PER_INTERVAL));
  let [bestDeficits, minError] = [[], Infinity];
  for (const phase of new Set(ticks.map((tick) => tick % TICKS_PER_INTERVAL))) {
    const countSamples = (index) => Math.ceil((ticks[index] - phase) / TICKS_PER_INTERVAL);
    const deficits = rows.map((row, index) =>
      row.undecoded_count + row.lost_count > 0 || 4 * (row.end - row.start) <= row.intervalSeconds
        ? Math.trunc(countMissingSamples(row))
        : countSamples(index + 1) - countSamples(index) - row.ok_count
    );
    const error = deficits.reduce((sum, deficit) => sum + Math.abs(deficit), 0);
    if (error < minError) [bestDeficits, minError] = [deficits, error];
  }
  return bestDeficits;
}

// Returns the rows that lack a sample. Jitter only moves samples between rows, so a surplus in the
// previous or next irregular row explains one.
function findIncompleteRows(rows) {
  const deficits = countScheduleDeficits(rows);
  const irregular = rows.filter((_, index) => deficits[index] !== 0);
  const counts = deficits.filter((deficit) => deficit !== 0);
  return irregular.filter((row, index) => {
    if (counts[index] < 1) return false;
    const surplusIndex = [index - 1, index + 1].find((other) => counts[other] <= -1);
    if (surplusIndex === undefined) return countMissingSamples(row) > 0;
    counts[surplusIndex] += 1;
    return counts[index] >= 2;
  });
}

// Returns `rows`, which each have `intervalSeconds`, with a `no_reading_count` only in gaps.
// One missed sample leaves nearly two sampling intervals empty, and jitter little more than one.
export function removeSamplingPauses(rows) {
  const isEmpty = (row) => row.ok_count + row.undecoded_count + row.lost_count === 0;
  const emptyRuns = findRuns(rows, isEmpty).filter((run) =>
    run.at(-1).end - run[0].start >= 1.5 * run[0].intervalSeconds
  );
  const gaps = new Set([...emptyRuns.flat(), ...findIncompleteRows(rows)]);
  return rows.filter((row) => gaps.has(row) || !isEmpty(row)).map((row) =>
    gaps.has(row) ? row : { ...row, no_reading_count: 0 }
  );
}

// Entered readings have no rows between them. Returns `rows` with an empty one in each pause that
// is much longer than those around it, so that no line spans a logger's outage.
export function insertBreaks(rows) {
  const getSpacing = (index) => rows[index]?.start - rows[index - 1]?.start;
  return rows.flatMap((row, index) => {
    const others = [-2, -1, 1, 2].map((offset) => getSpacing(index + offset)).filter(Boolean);
    const usual = Math.max(row.intervalSeconds, others.sort((a, b) => a - b).at(-2) ?? Infinity);
    if (!(getSpacing(index) > BREAK_FACTOR * usual)) return row;
    const { end } = rows[index - 1];
    return [{ start: end, end: row.start, min: null, mean: null, max: null }, row];
  });
}
