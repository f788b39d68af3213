"""Best-first search of the hash tree: the stack algorithm with the Fano metric.

A path's metric is its code length minus the received bits that it matches. Only the children in
the bin that lane 0 names are enumerated, lazily and in order of distance from the prediction.
"""

import math
import threading
from functools import cache

import msgspec
import numpy as np

from rokstad.arrays import (
    ByteArray,
    Float32Array,
    FloatArray,
    FloatMatrix,
    IntArray,
    IntMatrix,
    allocation_free_kernel,
    inline_kernel,
)
from rokstad.codec import factor_path, regression_path
from rokstad.codec import path_model as path
from rokstad.codec.activity import measure_change
from rokstad.codec.hash_tree import absorb_symbol, count_symbol_bits
from rokstad.codec.lanes import BIT_COUNT, BITS, Lanes, read_word
from rokstad.codec.quantizer import ABSENT, INDEX_LIMIT, MISSING
from rokstad.structs import compiled_struct
from rokstad.vectors import prefetch_row

MAX_NODES = 1 << 18

# Float field of an expanded node, after its path state: the metric, with the next symbol's bits.
_METRIC = path.STATE_SIZE
# Float field of an expanded node: the location of the next symbol's distribution.
_LOCATION = path.STATE_SIZE + 1
# Integer fields of an expanded node. Its children are congruent to _RESIDUE modulo _STRIDE.
_PARENT, _SYMBOL, _DEPTH, _HASH, _ROW, _POSITION, _ACTIVITY, _RUN, _STRIDE, _RESIDUE = range(10)
_LINK_SIZE = 10
# Field of a queue entry, after _PARENT and _SYMBOL. Only indices have a rank of 0 or more.
_RANK = 2
# Field of a queue entry: the next entry in its bucket.
_NEXT = 3
# Entry 0 is the null link. Its fields hold what a resumed search continues from.
_NODE_COUNT, _BEST_BUCKET, _ENTRY_COUNT = range(3)
_BUCKETS_PER_BIT = 2
# The search discards a path whose metric exceeds the initial one by about this many bits.
_MAX_METRIC = 48
# The highest initial metric, in bits.
_MAX_SURPLUS = 4096
_SIBLING_BATCH = 32
# Without an increment, the search would run out of nodes before it reached a costlier marker.
_MAX_UNAIDED_MARKER_COST = 11.5


@compiled_struct
class Workspace:
    """The expanded nodes of a search, and its queue."""

    nodes: FloatMatrix
    links: IntMatrix
    entries: IntMatrix
    buckets: IntArray

    def __init__(self) -> None:
        self.nodes = np.empty((MAX_NODES + 1, path.STATE_SIZE + 2))
        self.links = np.zeros((MAX_NODES + 1, _LINK_SIZE), np.int64)
        self.entries = np.empty((4 * MAX_NODES + 8, 4), np.int64)
        self.buckets = np.empty((_MAX_SURPLUS + _MAX_METRIC) * _BUCKETS_PER_BIT, np.int64)


@inline_kernel
def _matches_increments(increments: IntArray, depth: int, hash_state: int, symbol: int) -> bool:
    for lane in range(len(increments)):
        word = absorb_symbol(absorb_symbol(hash_state, symbol), lane + 1)
        fields = increments[lane, depth]
        if (word ^ fields[BITS]) & ((1 << fields[BIT_COUNT]) - 1):
            return False
    return True


@inline_kernel
def _get_child(stride: int, residue: int, location: float, rank: int) -> int:
    """Return the member of a bin that has `rank` nearer ones."""
    lowest = math.ceil(location - stride / 2)
    nearest = lowest + ((residue - lowest) & (stride - 1))
    sign = 2 * ((nearest < location) == rank & 1) - 1
    return nearest + sign * stride * ((rank + 1) >> 1)


@inline_kernel
def _find_rank(increments: IntArray, link: IntArray, location: float, rank: int) -> int:
    """Return the first rank from `rank` on whose child matches the increments.

    After _SIBLING_BATCH mismatches it returns the last one, which stands for the rest.
    """
    for _ in range(_SIBLING_BATCH if len(increments) else 0):
        symbol = _get_child(link[_STRIDE], link[_RESIDUE], location, rank)
        if _matches_increments(increments, link[_DEPTH], link[_HASH], symbol):
            break
        rank += 1
    return rank


@inline_kernel
def _get_bucket(buckets: IntArray, metric: float) -> int:
    return min(max(int(metric * _BUCKETS_PER_BIT), 0), buckets.size - 1)


@inline_kernel
def _get_index_cost(table: Float32Array, row: int, location: float, index: int) -> float:
    if not path.is_index(index):
        return path.IMPOSSIBLE_COST
    return path.get_error_cost(table, row, index - location)


@inline_kernel
def _push_entry(
    entries: IntArray, buckets: IntArray, entry: int, bucket: int, child: tuple[int, int, int]
) -> int:
    """Queue `child`, which is (parent, symbol, rank), as `entry`. Return the next free entry."""
    fields = entries[np.uint64(entry)]
    fields[_PARENT], fields[_SYMBOL], fields[_RANK] = child
    fields[_NEXT], buckets[np.uint64(bucket)] = buckets[np.uint64(bucket)], entry
    return entry + 1


@inline_kernel
def _locate_on_path(
    side: FloatArray, node: int, nodes: FloatArray, links: IntArray, ancestors: IntArray,
    ancestor_count: int,
) -> float:  # fmt: skip
    """Return the location after `node`, for a `side` that weights every earlier symbol.

    `ancestors` starts with the `ancestor_count` nodes of the previous call's path. Consecutive
    paths share most of them, so only the others are updated by following the parent links.
    """
    location, count = float(side[path.MEAN]), links[node, _DEPTH]
    for depth in range(count - 1, -1, -1):
        if depth < ancestor_count and ancestors[depth] == node:
            break
        ancestors[depth], node = node, links[node, _PARENT]
    weights = side[regression_path.SIDE_COLUMNS :]
    for depth in range(count):
        location += weights[depth] * nodes[np.uint64(ancestors[depth]), regression_path.LAGS]
    return location if abs(location) < INDEX_LIMIT else 0.0


@allocation_free_kernel
def search_tree(
    syndrome: ByteArray,
    targets: IntArray,
    activity_weight: int,
    paced_bits: int,
    increments: IntArray,
    bit_count: int,
    seed: int,
    prediction: path.Prediction,
    is_resumed: bool,
    node_limit: int,
    symbols: IntArray,
    workspace: Workspace,
) -> tuple[bool, int]:
    """Fill `symbols` with the next candidate. Return whether there is one, and the nodes taken."""
    sides, parameters = prediction.side, prediction.parameters
    nodes, links, entries = workspace.nodes, workspace.links, workspace.entries
    table, is_regression = prediction.tables[prediction.shape], prediction.is_regression
    # A bucket queue of linked lists. Metrics start high enough to stay positive, and the last
    # bucket takes the hopeless entries.
    initial_metric = min(bit_count + 1, _MAX_SURPLUS)
    buckets = workspace.buckets[: (initial_metric + _MAX_METRIC) * _BUCKETS_PER_BIT]
    node_count, best, entry_count = 0, buckets.size - 2, 1
    if is_resumed:
        node_count, best = entries[0, _NODE_COUNT], entries[0, _BEST_BUCKET]
        entry_count = entries[0, _ENTRY_COUNT]
    for bucket in range(0 if is_resumed else buckets.size):
        buckets[bucket] = 0
    max_marker_cost = path.IMPOSSIBLE_COST if len(increments) else _MAX_UNAIDED_MARKER_COST
    # The current node is in these variables, so that a descent needs no loads.
    state, hash_state, metric = path.load_state(prediction.state), seed, float(initial_metric)
    node = depth = position = activity = run = symbol = rank = row = stride = residue = work = 0
    location, is_new, is_found = 0.0, not is_resumed, False
    ancestors, ancestor_count = symbols, 0  # `symbols` is free until a candidate is found.

    while work < node_limit:
        has_best_child = False
        if is_new:  # Read the node's bits, store it, and queue its markers and its nearest index.
            side, link = sides[np.uint64(depth)], links[np.uint64(node_count)]
            link[_PARENT], link[_SYMBOL], link[_DEPTH] = node, symbol, depth
            node, node_count = node_count, node_count + 1
            count = count_symbol_bits(targets, depth, position, activity, paced_bits)
            stride, residue = 1 << count, read_word(syndrome, position) - hash_state
            position += count
            for lane in range(len(increments)):
                count += increments[lane, depth, BIT_COUNT]
            metric, values = metric - count, nodes[np.uint64(node)]
            path.store_state(values, state)
            if is_regression:
                location, row = regression_path.predict_symbol(side, parameters, state)
                if side.size > regression_path.SIDE_COLUMNS:
                    location = _locate_on_path(side, node, nodes, links, ancestors, ancestor_count)
                    ancestor_count = depth
            else:
                location, row = factor_path.predict_symbol(side, parameters, state)
            link[_HASH], link[_ROW], link[_POSITION] = hash_state, row, position
            link[_ACTIVITY], link[_RUN] = activity, run
            link[_STRIDE], link[_RESIDUE] = stride, residue
            values[_METRIC], values[_LOCATION] = metric, location
            for marker in (MISSING, ABSENT):
                cost = path.get_transition_cost(side, parameters, state, marker)
                if cost < max_marker_cost and not (marker - residue) & (stride - 1):
                    bucket, child = _get_bucket(buckets, metric + cost), (node, marker, -1)
                    entry_count = _push_entry(entries, buckets, entry_count, bucket, child)
                    best = min(best, bucket)
            rank = _find_rank(increments, link, location, 0)
            symbol, work = _get_child(stride, residue, location, rank), work + (rank >> 3)
            cost = path.get_transition_cost(side, parameters, state, 0)
            cost += _get_index_cost(table, row, location, symbol)
            bucket, child = _get_bucket(buckets, metric + cost), (node, symbol, rank)
            has_best_child = bucket <= best
            if not has_best_child:
                entry_count = _push_entry(entries, buckets, entry_count, bucket, child)

        if not has_best_child:  # Take the best entry, and load its parent.
            while buckets[np.uint64(best)] == 0 and best < buckets.size - 1:
                best += 1
            if best == buckets.size - 1:
                break
            entry = entries[np.uint64(buckets[np.uint64(best)])]
            buckets[np.uint64(best)] = entry[_NEXT]
            node, symbol, rank = entry[_PARENT], entry[_SYMBOL], entry[_RANK]
            # A deep search exceeds the cache, and the bucket's next entry is probably taken next.
            following = entries[np.uint64(entry[_NEXT])]
            prefetch_row(nodes, following[_PARENT])
            prefetch_row(links, following[_PARENT])
            prefetch_row(entries, following[_NEXT])
            values, link = nodes[np.uint64(node)], links[np.uint64(node)]
            state, metric, location = path.load_state(values), values[_METRIC], values[_LOCATION]
            depth, hash_state, row = link[_DEPTH], link[_HASH], link[_ROW]
            position, activity, run = link[_POSITION], link[_ACTIVITY], link[_RUN]
            stride, residue = link[_STRIDE], link[_RESIDUE]

        # Descend to the child `symbol`, and queue its next sibling.
        side, link = sides[np.uint64(depth)], links[np.uint64(node)]
        metric += path.get_transition_cost(side, parameters, state, symbol)
        if is_regression:
            state = regression_path.advance_state(state, symbol, side, location)
        else:
            gain = parameters[factor_path.SCALE_GAIN]
            state = factor_path.advance_state(table, state, symbol, side, location, row, gain)[0]
        if rank >= 0:
            next_rank = _find_rank(increments, link, location, rank + 1)
            sibling = _get_child(stride, residue, location, next_rank)
            bucket = _get_bucket(buckets, metric + _get_index_cost(table, row, location, sibling))
            metric += path.get_error_cost(table, row, symbol - location)
            child = (node, sibling, next_rank)
            entry_count = _push_entry(entries, buckets, entry_count, bucket, child)
            best, work = min(best, bucket), work + ((next_rank - rank - 1) >> 3)
        work, is_new = work + 1, _matches_increments(increments, depth, hash_state, symbol)
        if is_found := is_new and depth == len(sides) - 1:
            for index in range(depth, -1, -1):
                symbols[index] = symbol
                symbol, node = links[node, _SYMBOL], links[node, _PARENT]
            break
        units, run = measure_change(link[_SYMBOL], symbol, run)
        activity += activity_weight * units
        hash_state, depth = absorb_symbol(hash_state, symbol), depth + 1

    entries[0, _NODE_COUNT], entries[0, _BEST_BUCKET] = node_count, best
    entries[0, _ENTRY_COUNT] = entry_count
    return is_found, work


@cache
def _create_workspace(_thread_id: int) -> Workspace:
    return Workspace()


def get_workspace() -> Workspace:
    """Return the memory that the searches of this thread share."""
    return _create_workspace(threading.get_ident())


class Search(msgspec.Struct, gc=False):
    """Enumerates the blocks that match `lanes`, visiting at most `node_limit` nodes.

    The searches of a thread share their memory, so only the newest one may be continued.
    """

    lanes: Lanes
    prediction: path.Prediction
    seed: int
    node_limit: int
    node_count: int = 0

    def find_candidate(self) -> IntArray | None:
        """Return the next symbols that match every received bit. Only a tag can verify them."""
        lanes, prediction, length = self.lanes, self.prediction, len(self.prediction.side)
        if len(lanes.targets) != length or length == 0:
            raise ValueError(f"expected lanes of {length} symbols, got {len(lanes.targets)}")
        symbols = np.empty(length, np.int64)
        is_found, node_count = search_tree(
            lanes.syndrome, lanes.targets, lanes.layout.activity_weight, lanes.layout.paced_bits,
            lanes.increments, lanes.bit_count, self.seed, prediction, self.node_count > 0,
            min(self.node_limit, MAX_NODES) - self.node_count, symbols,
            get_workspace(),
        )  # fmt: skip
        self.node_count += node_count
        return symbols if is_found else None
