"""Kernels that add symbols and stored statistics to the intervals of a query.

`ranges` are those of `storage.range_arrays`.
A bucket is the aligned period of one stored row. The row has a digest of the seconds that it
lacks, and counts only if the query lacks the same ones. So a row is never used for a bucket that
has since been backfilled, that has a flag, or that has seconds which no majority has stored.
"""

from typing import NamedTuple

import numpy as np

from rokstad.arrays import BoolArray, FloatArray, IntArray, inline_kernel, threaded_kernel
from rokstad.codec.quantizer import ABSENT, INDEX_LIMIT, MISSING
from rokstad.storage.statistics import (
    INVALID_COUNT,
    MAXIMUM,
    MINIMUM,
    RULE_LENGTH,
    STATISTIC_COUNT,
    SUM,
    SUM_SCALE,
    VALID_COUNT,
    convert_rank,
    has_float_sum,
)

# The column of a stored row, after its statistics, that has the digest of its gaps.
GAP_DIGEST = STATISTIC_COUNT
STORED_COLUMN_COUNT = STATISTIC_COUNT + 1
# The digest of a bucket that has no second, which compresses well. That of a full one is 0.
EMPTY_DIGEST = 1


class Totals(NamedTuple):
    """`cells` has shape [STATISTIC_COUNT, sensors, intervals], and its extremes are ranks.

    Its sums include only quantizer indices. `float_sums` has the scaled sum of the other values.
    """

    edges: IntArray
    rules: IntArray
    cells: IntArray
    float_sums: FloatArray


class StoredRows(NamedTuple):
    """Rows for consecutive buckets of `bucket_seconds` from `start`, one sensor after another.

    They are in groups of `group_rows`, of which the last may be shorter. A group's columns follow
    each other in `values` from its element of `group_offsets`, which is -1 if it was not read.
    For each sensor of the query, `first_rows` has its first row or -1, and `has_same_rule` whether
    its samples were classified by the query's validity rule.
    """

    start: int
    bucket_seconds: int
    row_count: int
    group_rows: int
    group_offsets: IntArray
    values: IntArray
    first_rows: IntArray
    has_same_rule: BoolArray


@inline_kernel
def _hash_second(second: int) -> np.uint64:
    """The finalizer of SplitMix64."""
    value = np.uint64(second) + np.uint64(0x9E3779B97F4A7C15)
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return value ^ (value >> np.uint64(31))


@inline_kernel
def _digest_gaps(ranges: IntArray, index: int, start: int, end: int) -> tuple[int, int]:
    """Return the digest of a bucket whose first range is at `index`, and the end of its last."""
    if ranges[index, 1] <= start and end <= ranges[index, 2]:
        return 0, end
    row, digest, last = ranges[index, 0], _hash_second(end) - _hash_second(start), start
    while index < len(ranges) and ranges[index, 0] == row and ranges[index, 1] < end:
        last = min(ranges[index, 2], end)
        digest -= _hash_second(last) - _hash_second(max(ranges[index, 1], start))
        index += 1
    return np.int64(digest), last  # type: ignore[return-value]


@inline_kernel
def _may_contain_invalid(rules: IntArray, row: int, lowest: int, highest: int) -> bool:
    if lowest < rules[row, 0] or highest > rules[row, 1]:
        return True
    for index in range(2, RULE_LENGTH):
        if rules[row, index] <= highest:
            return bool(rules[row, index] >= lowest)
    return False


@inline_kernel
def _add_valid(
    cells: IntArray, row: int, column: int, count: int, lowest: int, highest: int
) -> None:
    if cells[VALID_COUNT, row, column]:
        lowest = min(lowest, cells[MINIMUM, row, column])
        highest = max(highest, cells[MAXIMUM, row, column])
    cells[MINIMUM, row, column], cells[MAXIMUM, row, column] = lowest, highest
    cells[VALID_COUNT, row, column] += count


@inline_kernel
def _add_row(
    totals: Totals, stored: StoredRows, row: int, column: int, offset: int, stride: int
) -> bool:
    """Add the statistics at `offset`. Return False if only the samples show which are valid."""
    values, rules, cells = stored.values, totals.rules, totals.cells
    count = values[offset + VALID_COUNT * stride]
    invalid_count = values[offset + INVALID_COUNT * stride]
    lowest = convert_rank(values[offset + MINIMUM * stride])
    highest = convert_rank(values[offset + MAXIMUM * stride])
    if not stored.has_same_rule[row]:
        if invalid_count:
            return False
        if count and _may_contain_invalid(rules, row, lowest, highest):
            if lowest < highest and highest >= rules[row, 0] and lowest <= rules[row, 1]:
                return False
            count, invalid_count = 0, count
    cells[INVALID_COUNT, row, column] += invalid_count
    if count:
        _add_valid(cells, row, column, count, lowest, highest)
        total = values[offset + SUM * stride]
        if has_float_sum(lowest, highest):
            totals.float_sums[row, column] += np.int64(total).view(np.float64)
        else:
            cells[SUM, row, column] += total
    return True


@inline_kernel
def _add_full_rows(
    totals: Totals, values: IntArray, row: int, column: int, offset: int, stride: int, count: int
) -> bool:
    """Add `count` rows in one vectorized pass, unless one of them has a gap or a float sum."""
    valid_count = invalid_count = total = digests = 0
    lowest, highest = INDEX_LIMIT - 1, 1 - INDEX_LIMIT
    for index in range(np.uint64(offset), np.uint64(offset + count)):
        row_count = values[index + np.uint64(VALID_COUNT * stride)]
        minimum = values[index + np.uint64(MINIMUM * stride)]
        maximum = values[index + np.uint64(MAXIMUM * stride)]
        lowest = min(lowest, minimum if row_count else INDEX_LIMIT)
        highest = max(highest, maximum if row_count else -INDEX_LIMIT)
        valid_count += row_count
        invalid_count += values[index + np.uint64(INVALID_COUNT * stride)]
        total += values[index + np.uint64(SUM * stride)]
        digests |= values[index + np.uint64(GAP_DIGEST * stride)]
    if digests or has_float_sum(lowest, highest):
        return False
    totals.cells[INVALID_COUNT, row, column] += invalid_count
    if valid_count:
        _add_valid(totals.cells, row, column, valid_count, lowest, highest)
        totals.cells[SUM, row, column] += total
    return True


@threaded_kernel
def add_stored_rows(
    totals: Totals, stored: StoredRows, ranges: IntArray, remaining: IntArray
) -> int:
    """Add the usable rows. Write the other parts of `ranges` to `remaining`, and count those.

    `remaining` needs a row for each bucket that each of `ranges` overlaps.
    """
    edges, length = totals.edges, stored.bucket_seconds
    index = remaining_count = column = group_start = group_end = group_offset = 0
    # `[run_start, run_end)` are stored rows that must be added one by one.
    bucket = run_start = run_end = 0
    is_continued = False
    while index < len(ranges):
        row = ranges[index, 0]
        bucket = bucket + 1 if is_continued else (ranges[index, 1] - stored.start) // length
        start = stored.start + bucket * length
        end, first = start + length, max(ranges[index, 1], start)
        if not edges[column] <= first < edges[column + 1]:
            is_next = column + 2 < edges.size and edges[column + 1] <= first < edges[column + 2]
            column = column + 1 if is_next else int(np.searchsorted(edges, first, "right")) - 1
        digest, last = _digest_gaps(ranges, index, start, end)
        is_used = False
        if stored.first_rows[row] >= 0 and last <= edges[column + 1]:
            stored_row = stored.first_rows[row] + bucket
            if not group_start <= stored_row < group_end:
                group = stored_row // stored.group_rows
                group_start, group_offset = group * stored.group_rows, stored.group_offsets[group]
                group_end = min(group_start + stored.group_rows, stored.row_count)
            offset, stride = group_offset + stored_row - group_start, group_end - group_start
            if group_offset >= 0 and stored.values[offset + GAP_DIGEST * stride] == digest:
                run_seconds = min(ranges[index, 2], edges[column + 1]) - start
                is_run = run_seconds >= 2 * length and first == start
                if is_run and stored.has_same_rule[row] and not run_start <= stored_row < run_end:
                    count = min(run_seconds // length, group_end - stored_row)
                    if _add_full_rows(totals, stored.values, row, column, offset, stride, count):
                        is_used, bucket, end = True, bucket + count - 1, start + count * length
                    else:
                        run_start, run_end = stored_row, stored_row + count
                is_used = is_used or _add_row(totals, stored, row, column, offset, stride)
        is_continued = False
        while index < len(ranges) and ranges[index, 0] == row and ranges[index, 1] < end:
            if not is_used:
                first, previous = max(ranges[index, 1], start), remaining_count - 1
                if previous < 0 or remaining[previous, 0] != row or remaining[previous, 2] != first:
                    remaining[remaining_count, 0], remaining[remaining_count, 1] = row, first
                    remaining_count += 1
                remaining[remaining_count - 1, 2] = min(ranges[index, 2], end)
            if ranges[index, 2] > end:
                is_continued = True
                break
            index += 1
    return remaining_count


@threaded_kernel
def add_symbols(totals: Totals, ranges: IntArray, offsets: IntArray, symbols: IntArray) -> bool:
    """Add `ranges`, whose symbols begin at `offsets`. Return False if one of those is `ABSENT`."""
    edges, cells = totals.edges, totals.cells
    for index in range(len(ranges)):
        row, start, end = ranges[index, 0], ranges[index, 1], ranges[index, 2]
        shift, column = offsets[index] - start, int(np.searchsorted(edges, start, "right")) - 1
        while start < end:
            part_end = min(end, edges[column + 1])
            count = invalid_count = total = lowest = highest = 0
            for symbol in symbols[start + shift : part_end + shift]:
                if symbol == MISSING:
                    continue
                if symbol == ABSENT:
                    return False
                rank = convert_rank(symbol)
                if _may_contain_invalid(totals.rules, row, rank, rank):
                    invalid_count += 1
                    continue
                lowest = min(lowest, rank) if count else rank
                highest = max(highest, rank) if count else rank
                count += 1
                if -INDEX_LIMIT < symbol < INDEX_LIMIT:
                    total += symbol
                else:
                    totals.float_sums[row, column] += np.int64(symbol).view(np.float64) * SUM_SCALE
            cells[INVALID_COUNT, row, column] += invalid_count
            if count:
                _add_valid(cells, row, column, count, lowest, highest)
                cells[SUM, row, column] += total
            start, column = part_end, column + 1
    return True


@threaded_kernel
def finish_totals(totals: Totals, steps: FloatArray) -> None:
    """Convert `totals.cells` to statistics. `steps` has each sensor's quantizer step."""
    cells = totals.cells
    for row in range(cells.shape[1]):
        for column in range(cells.shape[2]):
            lowest, highest = cells[MINIMUM, row, column], cells[MAXIMUM, row, column]
            if has_float_sum(lowest, highest):
                total = cells[SUM, row, column] * (steps[row] * SUM_SCALE)
                total += totals.float_sums[row, column]
                cells[SUM, row, column] = np.float64(total).view(np.int64)
                cells[MINIMUM, row, column] = convert_rank(lowest)
                cells[MAXIMUM, row, column] = convert_rank(highest)


@threaded_kernel
def fill_gap_digests(ranges: IntArray, start: int, bucket_seconds: int, digests: IntArray) -> None:
    """Write the digest of each bucket from `start` to `digests`, of shape [sensors, buckets]."""
    digests[:] = EMPTY_DIGEST
    previous_row = next_bucket = -1
    for index in range(len(ranges)):
        row, first_bucket = ranges[index, 0], (ranges[index, 1] - start) // bucket_seconds
        if row == previous_row:
            first_bucket = max(first_bucket, next_bucket)
        previous_row, next_bucket = row, (ranges[index, 2] - 1 - start) // bucket_seconds + 1
        for bucket in range(first_bucket, next_bucket):
            first = start + bucket * bucket_seconds
            digests[row, bucket] = _digest_gaps(ranges, index, first, first + bucket_seconds)[0]
