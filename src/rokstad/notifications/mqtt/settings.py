"""The broker of the MQTT feed in the cluster's configuration."""

import time
from typing import Annotated, Literal

import msgspec

from rokstad.alarms.channels import REDACTED, Certificate, Credential, Host, Port
from rokstad.context.documents import Document
from rokstad.delivery.cursor import LATEST
from rokstad.delivery.times import MIN_SECOND, parse_time
from rokstad.errors import InvalidInputError

_TopicPrefix = Annotated[
    str, msgspec.Meta(pattern=r"^[A-Za-z0-9_.-]+(/[A-Za-z0-9_.-]+)*$(?!\n)", max_length=200)
]


class BrokerSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """An MQTT 5 broker.

    `start` restarts the feed at "latest", "earliest" or an RFC 3339 time. With None, a running
    feed continues and a new one starts at "latest".
    """

    host: Host
    port: Port = 8883
    tls: bool = True
    ca_certificate: Certificate = None
    username: Credential = None
    password: Credential = None
    topic_prefix: _TopicPrefix = "rokstad"
    start: Annotated[str, msgspec.Meta(max_length=64)] | None = None

    def __post_init__(self) -> None:
        self.get_start_position()
        if self.password is not None and (self.username is None or not self.tls):
            raise InvalidInputError("a password requires a username and tls")

    def __repr__(self) -> str:
        """Omit the credentials, so that they cannot reach a log."""
        return f"BrokerSettings(host={self.host!r}, port={self.port})"

    def get_start_position(self) -> int:
        """Return `start` as the start of a stream cursor."""
        if self.start is None or self.start == "latest":
            return LATEST
        return MIN_SECOND if self.start == "earliest" else parse_time("start", self.start)

    def redact_secrets(self) -> "BrokerSettings":
        """Return a copy for display."""
        return msgspec.structs.replace(self, password=self.password and REDACTED)


class _FeedDocument(Document, frozen=True, kw_only=True):
    version: Literal[1, 2] = 2  # type: ignore[assignment]


class FeedSettings(_FeedDocument, frozen=True):
    """`broker` is None while the feed is off. A stored cursor is valid for one `feed_number`."""

    broker: BrokerSettings | None = None
    feed_number: int = 0
    # The wall-clock time at which `feed_number` began, and its start. Version 1 has neither.
    start_time: float | None = None
    start: int | None = None

    def replace_broker(self, broker: BrokerSettings | None) -> "FeedSettings":
        """Return the settings with `broker`. The feed continues unless it has a `start`."""
        if self.broker and broker and broker.start is None:
            return msgspec.structs.replace(self, broker=broker)
        return FeedSettings(
            broker=broker,
            feed_number=self.feed_number + 1,
            start_time=time.time(),
            start=broker.get_start_position() if broker else None,
        )

    def get_start_position(self) -> int:
        """Return where a link begins that has stored no position of this feed yet."""
        assert self.broker is not None
        return self.broker.get_start_position() if self.start is None else self.start
