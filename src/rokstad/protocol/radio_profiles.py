"""Named radio specifications."""

from rokstad.protocol.link import RadioBudget

# The specification of each profile, by name.
RADIO_PROFILES = {
    # A 2 kbit/s FSK transceiver with a preamble, a sync word and a length byte, in a 10% sub-band.
    "fsk": RadioBudget(
        bytes_per_second=250,
        packet_overhead_bytes=8,
        guard_ms=3.0,
        sensor_delay_ms=50.0,
        timestamp_jitter_ms=1.0,
        max_packet_bytes=255,
        downlink_duty_cycle=0.1,
    ),
    # The same rate with no overhead, delay or limit. No real radio has this.
    "ideal": RadioBudget(),
}
# The profile of real devices unless another is chosen.
DEFAULT_RADIO_PROFILE = "fsk"
