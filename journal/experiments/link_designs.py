"""Bytes on air and reserved airtime per block of four link designs, in closed form.

Journal entry 112 compares the result with the simulator. Run: python link_designs.py
"""

BLOCK_BYTES, BLOCKS_PER_SECOND, BUDGET = 14.0, 300 / 56, 250
BEACON_HEADER_BYTES = 5.5


def model_polling(rate, loss, overhead, grant_bytes, frame_seconds, copy_count):
    """Return bytes and airtime per second to deliver `rate` blocks a second through grants."""
    heard = 1 - loss**copy_count
    grant_rate = rate / (1 - loss) / heard
    header_bytes = (BEACON_HEADER_BYTES + overhead) * min(1 / frame_seconds, grant_rate)
    control = copy_count * (header_bytes + grant_rate * grant_bytes)
    reserved = grant_rate * (BLOCK_BYTES + overhead)
    return control + heard * reserved, control + reserved, control


def model_design(name, loss, overhead):
    """Return the bytes, the airtime and the control bytes per second."""
    if name == "format 1, polled":
        return model_polling(BLOCKS_PER_SECOND, loss, overhead, 2.0, 1, 1)
    if name == "rounds without feedback":
        # Each round repeats every block until 99% of them have arrived.
        count = next(count for count in range(1, 99) if loss**count < 0.01)
        size = count * BLOCKS_PER_SECOND * (BLOCK_BYTES + overhead)
        return size, size, 0.0
    if name == "frames":
        options = (model_polling(BLOCKS_PER_SECOND, loss, overhead, 1.3, 4, n) for n in range(1, 7))
        return min(options, key=lambda option: option[1])
    slotted = BLOCKS_PER_SECOND * (BLOCK_BYTES + overhead)
    rate = loss * BLOCKS_PER_SECOND
    options = (model_polling(rate, loss, overhead, 2.5, 4, n) for n in range(1, 7))
    size, airtime, control = min(options, key=lambda option: option[1])
    return slotted + size, slotted + 0.5 * BLOCKS_PER_SECOND * BLOCK_BYTES + airtime, control


def main():
    for name in ("format 1, polled", "rounds without feedback", "frames", "slots and frames"):
        cells = []
        for loss, overhead in ((0.05, 0), (0.3, 0), (0.5, 0), (0.1, 8)):
            size, airtime, control = model_design(name, loss, overhead)
            cells.append(f"{size:.0f}, {control:.0f}, {airtime / BUDGET:.0%}")
        print(f"| {name} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
