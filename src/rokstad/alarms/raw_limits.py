"""The critical limits of calibrations, as limits of the gauges that report a crossing at once."""

import math
from collections.abc import Sequence
from functools import lru_cache

from rokstad.alarms.model import Trigger
from rokstad.alarms.rules import Rule
from rokstad.alarms.triggers import TriggerResolver, compute_limit_index
from rokstad.delivery.serving.polling import DEFERRAL_SECONDS
from rokstad.formulas.evaluation import is_affine
from rokstad.formulas.expression import Program
from rokstad.formulas.inversion import RawLimit, invert_limit
from rokstad.formulas.register import FormulaIndex, Input, Piece
from rokstad.protocol.inventory import SensorInfo, has_radio
from rokstad.protocol.rates import Limits


def add_raw_limits(
    limits: Sequence[Limits],
    sensors: Sequence[SensorInfo],
    index: FormulaIndex,
    rules: Sequence[Rule],
    second: int,
) -> tuple[list[Limits], float]:
    """Return the `limits` of a link's `sensors` with those of their calibrations from `second` on.

    A sensor has one limit on each side, so the innermost applies. Also return the second at which
    another formula takes effect.
    """
    merged, resolver, valid_until = list(limits), TriggerResolver(rules), math.inf
    for computed in index.list_dependants(*(each.sensor_id for each in sensors)):
        triggers = resolver.get_triggers(computed)
        critical = [triggers[name] for name in ("low_low", "high_high") if name in triggers]
        pieces = [each for each in index.list_pieces(computed) if second < each.end]
        # The last of them wins, and a scheduled successor of a gauge has its own.
        by_address = {
            gauge.address: piece
            for piece in reversed(pieces if critical else ())
            for gauge, _ in piece.inputs
            if gauge.link == sensors[0].link
        }
        for address, piece in by_address.items():
            valid_until = min(valid_until, piece.end)
            for raw in filter(None, (find_raw_limit(piece, each) for each in critical)):
                (low, high), limit = (
                    merged[address],
                    compute_limit_index(sensors[address], raw.value),
                )
                if raw.is_upper:
                    merged[address] = low, limit if high is None else min(high, limit)
                else:
                    merged[address] = limit if low is None else max(low, limit), high
    return merged, valid_until


def find_raw_limit(piece: Piece, trigger: Trigger) -> RawLimit | None:
    """Return the limit of a radio gauge that stands for the LL or HH `trigger`, if there is one."""
    gauge = piece.inputs[0].sensor
    if len(piece.inputs) > 1 or trigger.limit is None or not has_radio(gauge):
        return None
    scale = gauge.error_bound, gauge.valid_min, gauge.valid_max
    is_upper = trigger.condition == "high_high"
    return _invert_limit(piece.program, piece.constants, scale, trigger.limit, is_upper)


def describe_delay(
    sensor: SensorInfo, trigger: Trigger, index: FormulaIndex, second: int, max_age: int
) -> str:
    """Return how late a computed sensor's critical `trigger` raises, unless a gauge reports it."""
    pieces = [each for each in index.list_pieces(sensor) if second < each.end]
    if not any(has_radio(each.sensor) for piece in pieces for each in piece.inputs):
        return "it raises when an input is entered, and an edge collector cannot warn of it"
    if all(_is_reported(piece, trigger) for piece in pieces if piece.inputs[0].sensor != sensor):
        return ""
    return (
        "the formula is no monotonic calibration of one gauge, so it raises up to "
        f"{max_age + DEFERRAL_SECONDS} s after the sample, or later in a backlog, and an "
        "edge collector cannot warn of it"
    )


def _is_reported(piece: Piece, trigger: Trigger) -> bool:
    is_linear = len(piece.inputs) == 1 and is_affine(piece.program)
    return (is_linear and has_radio(piece.inputs[0].sensor)) or bool(find_raw_limit(piece, trigger))


@lru_cache(maxsize=1 << 16)
def _invert_limit(
    program: Program,
    constants: tuple[float, ...],
    scale: tuple[float, float | None, float | None],
    limit: float,
    is_upper: bool,
) -> RawLimit | None:
    gauge = SensorInfo("", "", "", "", error_bound=scale[0], valid_min=scale[1], valid_max=scale[2])
    return invert_limit(
        Piece(0, 0, program, constants, (Input(gauge, 0),)), limit, is_upper=is_upper
    )
