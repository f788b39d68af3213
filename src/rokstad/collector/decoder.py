"""Turns received bits into verified symbols and reports."""

import math
from collections import Counter

import msgspec

from rokstad.arrays import IntArray, shared_function
from rokstad.codec.lanes import Lanes
from rokstad.codec.path_model import Prediction
from rokstad.codec.search import Search
from rokstad.codec.tags import MAX_TAG_BITS
from rokstad.collector import tuning
from rokstad.collector.events import BlockId
from rokstad.collector.reception import Reception
from rokstad.collector.risk import RiskBudget
from rokstad.collector.sizing import SHORT_BLOCK_SYMBOLS
from rokstad.prediction.group import Group
from rokstad.prediction.sensor_model import compute_entropies
from rokstad.protocol import uplink
from rokstad.protocol.bodies import decode_body
from rokstad.protocol.rates import pack_rate

# A search's node limit grows with the block up to this.
_MAX_BUDGETED_NODES = 1 << 14
# The most nodes that a link can save for deep searches.
_MAX_SPARE_NODES = 1 << 20
# A quick search is repeated once new neighbours are worth this much.
_MIN_GAIN_BITS = 8.0


@shared_function
def get_node_limit(length: int, has_heavy_tails: bool, is_thorough: bool) -> int:
    """Return the nodes that a search for `length` symbols may visit."""
    node_limit = tuning.THOROUGH_SEARCH_NODES if is_thorough else tuning.QUICK_SEARCH_NODES
    # An outlier makes the true path look bad for many symbols.
    return min(node_limit * (1 + has_heavy_tails) * length, _MAX_BUDGETED_NODES)


class Decoder(msgspec.Struct):
    """Every comparison with a tag is charged to `risk`."""

    risk: RiskBudget
    counters: Counter[str]
    # What the long blocks so far have left of their budget for deep searches.
    spare_nodes: int = 0

    def can_test(self, tag_bits: int) -> bool:
        """Return whether the link can pay for a wrong candidate, and count a refusal."""
        if self.risk.can_test(tag_bits):
            return True
        self.counters["refused_short_tags"] += 1
        return False

    def check_tag(self, mode: int, tag_bits: int, expected: int, actual: int) -> bool:
        """Return whether the tags are equal. The caller has asked `can_test`."""
        is_match = expected == actual
        self.risk.record_test(mode, tag_bits, is_match=is_match)
        if not is_match:
            self.counters["wrong_candidates"] += 1
            self.counters["risk_units"] += 1 << MAX_TAG_BITS - tag_bits
        return is_match

    def decode_message(
        self, block: BlockId, reception: Reception, interval_seconds: int
    ) -> IntArray | None:
        """Return the symbols of a complete body, if they match its tag."""
        body, length = bytes(reception.body), block.end - block.start
        symbols = decode_body(body, length, interval_seconds, reception.previous)
        if self._verify_reception(block, reception, symbols):
            return symbols
        reception.rejected.append(symbols.tobytes())
        return None

    def search_block(
        self, block: BlockId, reception: Reception, lanes: Lanes, group: Group,
        prediction: Prediction, *, is_thorough: bool,
    ) -> IntArray | None:  # fmt: skip
        """Return the symbols that fit `lanes` and match the tag, if the search finds them.

        Most blocks that resist a quick search become easy once the blocks that follow have told
        the factors at their end. A search `is_thorough` only if its failure would cost a grant.
        """
        if reception.is_searched and not is_thorough:
            entropy = compute_entropies(prediction.side, prediction.table, math.nan).sum()
            if entropy > reception.searched_entropy - _MIN_GAIN_BITS:
                return None
            reception.searched_entropy = entropy
        # The margin that a search needs grows with the length, and falls with the node limit.
        excess_length = max(block.end - block.start - SHORT_BLOCK_SYMBOLS, 0)
        if not reception.is_searched:
            spare_nodes = self.spare_nodes + tuning.DEEP_SEARCH_BUDGET * excess_length
            self.spare_nodes = min(spare_nodes, _MAX_SPARE_NODES)
        reception.is_searched = True
        node_limit = get_node_limit(block.end - block.start, group.has_heavy_tails, is_thorough)
        deep_count = is_thorough * min(tuning.DEEP_SEARCH_NODES * excess_length, self.spare_nodes)
        search, result = Search(lanes, prediction, reception.seed, node_limit + deep_count), None
        max_tests = len(reception.rejected) + (tuning.THOROUGH_SEARCH_TESTS if is_thorough else 1)
        while (symbols := search.find_candidate()) is not None:
            if reception.rejected and symbols.tobytes() in reception.rejected:
                continue
            if self._verify_reception(block, reception, symbols):
                result = symbols
                break
            reception.rejected.append(symbols.tobytes())
            can_test = self.risk.can_test(reception.coding.tag_bits)
            if len(reception.rejected) == max_tests or not can_test:
                break
        self.counters["search_nodes"] += search.node_count
        self.spare_nodes -= min(max(search.node_count - node_limit, 0), deep_count)
        return result

    def verify_symbols(
        self, identity: uplink.Identity, start: int, symbols: IntArray, packed_rate: bytes,
        mode: int, tag_bits: int, tag: int, trailer: uplink.Trailer | None = None,
    ) -> bool:  # fmt: skip
        """Return whether `symbols` match `tag`. The caller has asked `can_test`."""
        expected = uplink.compute_packed_tag(
            identity, start, symbols, packed_rate, tag_bits, trailer
        )
        return self.check_tag(mode, tag_bits, expected, tag)

    def _verify_reception(self, block: BlockId, reception: Reception, symbols: IntArray) -> bool:
        return self.verify_symbols(
            reception.identity, block.start, symbols, pack_rate(reception.rate),
            reception.coding.mode, reception.coding.tag_bits, reception.tag, reception.trailer,
        )  # fmt: skip
