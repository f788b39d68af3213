// Tells a slow sensor's missed samples from the seconds between its samples.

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

// Returns the rows that lack a sample. Jitter only moves samples between rows, so a surplus in the
// previous or next irregular row explains one.
function findIncompleteRows(rows) {
  const irregular = rows.filter((row) => countMissingSamples(row) !== 0);
  const counts = irregular.map(countMissingSamples);
  return irregular.filter((_, index) => {
    if (counts[index] < 1) return false;
    const surplusIndex = [index - 1, index + 1].find((other) => counts[other] <= -1);
    if (surplusIndex === undefined) return true;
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
