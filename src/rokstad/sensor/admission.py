"""Whether a collector means this device when it names the address.

`docs/reference/protocol.md` has both tables.
"""

import enum

from rokstad.protocol.beacon import ADMISSION_BITS, Acknowledgement, Admission
from rokstad.protocol.grants import SELECTIVE_KINDS, STREAM_KINDS, Grant, GrantKind, get_selector


class State(enum.Enum):
    """What the collector of the current session knows of the newest stream."""

    UNREPORTED = enum.auto()
    REPORTED = enum.auto()
    ADMITTED = enum.auto()
    # Another device supplies the series.
    DISPLACED = enum.auto()


class Answer(enum.Enum):
    """What a device sends in a granted cell."""

    NONE = enum.auto()
    # The presence byte, or in a block's cell a restart report.
    PRESENCE = enum.auto()
    # The full answer, half of the time, so that each of two devices is heard.
    HALF = enum.auto()
    FULL = enum.auto()


# By state: the answer to any other kind, and the exceptions.
_ANSWERS = {
    State.UNREPORTED: (
        Answer.PRESENCE,
        {
            GrantKind.INTRODUCTION: Answer.FULL,
            GrantKind.STREAM_REPORT: Answer.FULL,
            GrantKind.CLAIM: Answer.HALF,
            GrantKind.INCREMENT: Answer.NONE,
            GrantKind.FRAGMENT: Answer.NONE,
        },
    ),
    State.REPORTED: (Answer.FULL, {GrantKind.CLAIM: Answer.HALF}),
    State.ADMITTED: (
        Answer.FULL,
        {GrantKind.STREAM_REPORT: Answer.NONE, GrantKind.CLAIM: Answer.NONE},
    ),
    State.DISPLACED: (
        Answer.NONE,
        {
            GrantKind.STREAM_REPORT: Answer.FULL,
            GrantKind.CALL: Answer.HALF,
            GrantKind.CLAIM: Answer.HALF,
        },
    ),
}


class AdmissionState:
    """The admission of the stream `stream_id`, which is 0 while the device has none."""

    __slots__ = ("confirmed_second", "state", "stream_id")

    def __init__(self, stream_id: int) -> None:
        self.stream_id = stream_id
        self.state = State.UNREPORTED if stream_id else State.REPORTED
        # The last beacon at which this stream was known to be the one that is acknowledged.
        self.confirmed_second: int | None = None

    @property
    def is_unknown(self) -> bool:
        """Whether the device asks to be identified."""
        return self.state is State.UNREPORTED or self.state is State.DISPLACED

    @property
    def may_claim(self) -> bool:
        """Whether it uses the cell for claims, which shows two devices whose answers collide."""
        return self.state is not State.ADMITTED and self.stream_id != 0

    def choose_answer(self, grant: Grant) -> Answer:
        """Return what `grant` gets."""
        kind = grant.terms.kind
        if kind in SELECTIVE_KINDS:
            is_selected = grant.offset == get_selector(self.stream_id)
            return Answer.FULL if is_selected else Answer.NONE
        default, exceptions = _ANSWERS[self.state]
        return Answer.HALF if kind == GrantKind.IDENTITY_REPORT else exceptions.get(kind, default)

    def record_answer(self, kind: GrantKind) -> None:
        """Note a full answer to a grant of `kind`."""
        if self.state is State.UNREPORTED and (
            kind in STREAM_KINDS or kind == GrantKind.INTRODUCTION
        ):
            self.state = State.REPORTED

    def start_session(self) -> None:
        """A new collector may not know the stream."""
        if self.state is State.ADMITTED:
            self.state = State.REPORTED

    def apply_admission(self, item: Admission, second: int) -> None:
        """Take an admission for the own address, in the beacon of `second`."""
        if not self.stream_id:
            return
        if item.id_bits == self.stream_id % (1 << ADMISSION_BITS):
            self.state = State.ADMITTED
            self.confirmed_second = self.confirmed_second if item.is_provisional else second
            return
        self.confirmed_second = None
        # Before the report, the admission may be that of an ancestor.
        if self.state is not State.UNREPORTED:
            self.state = State.DISPLACED

    def apply_acknowledgement(self, item: Acknowledgement, second: int) -> bool:
        """Take an acknowledgement that lists the own address, and return whether it applies."""
        confirmed = self.confirmed_second
        if confirmed is not None and (item.since is None or item.since <= confirmed):
            self.state, self.confirmed_second = State.ADMITTED, second
            return True
        self.confirmed_second = None
        if self.stream_id and self.state is not State.DISPLACED:
            self.state = State.UNREPORTED
        return False
