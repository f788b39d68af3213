"""Hypothesis settings and strategies of the link layer's tests."""

from hypothesis import HealthCheck, settings
from hypothesis import strategies as st

from rokstad.codec.quantizer import ABSENT, MISSING, OVERWRITTEN
from rokstad.protocol.rates import Coding, Epoch, Mode

seeded = settings(
    derandomize=True, deadline=None, database=None, max_examples=60,
    suppress_health_check=[HealthCheck.too_slow],
)  # fmt: skip

_symbols = st.one_of(
    st.integers(-4, 4),
    st.integers(1 - 2**30, 2**30 - 1),
    st.integers(-(2**63), 2**63 - 1),
    st.sampled_from([MISSING, ABSENT, OVERWRITTEN, 1 - 2**30, 2**30 - 1]),
)
symbol_lists = st.lists(_symbols, min_size=1, max_size=60) | st.lists(
    st.integers(90, 130), min_size=10, max_size=40
)
epochs = st.builds(Epoch, st.integers(0, 2**32 - 1), st.integers(0, 2**32 - 1))
sizes, tag_lengths, profiles = st.integers(10, 300), st.integers(32, 62), st.integers(0, 31)
_syndrome_fields = st.just(Mode.SYNDROME), st.just(0), tag_lengths, profiles
codings = st.one_of(
    st.builds(Coding, *_syndrome_fields, st.integers(1, 7), st.integers(-99, 99)),
    st.builds(Coding, st.just(Mode.SELF_CONTAINED), st.just(0), tag_lengths),
)
