"""Settings of the notification channels."""

from collections.abc import Sequence
from typing import Annotated, Literal

import httpx
import msgspec

from rokstad.alarms.model import Alarm
from rokstad.alarms.rules import SEVERITY_RANKS, Name, Severity
from rokstad.alarms.views import list_dams
from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import SensorInfo

MAX_CHANNEL_COUNT = 32
REDACTED = "(redacted)"

_LABEL = r"[A-Za-z0-9_:-]{1,63}"
Host = Annotated[str, msgspec.Meta(pattern=rf"^{_LABEL}(\.{_LABEL})*$(?!\n)", max_length=253)]
Port = Annotated[int, msgspec.Meta(ge=1, le=65_535)]
Credential = Annotated[str, msgspec.Meta(pattern=r"^[^\x00-\x1f]{1,500}$(?!\n)")] | None
Certificate = Annotated[str, msgspec.Meta(min_length=1, max_length=10_000)] | None
_Address = Annotated[
    str, msgspec.Meta(pattern=r"^[A-Za-z0-9_.+'-]{1,64}@[A-Za-z0-9.-]{1,253}$(?!\n)")
]


class _Channel(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, tag_field="type"
):
    """An empty `dams` selects all dams. `ca_certificate` (PEM) replaces the system's CAs.

    `reminder_seconds` is the interval of reminders of unacknowledged critical alarms, or 0.
    """

    name: Name
    min_severity: Severity = "advisory"
    dams: Annotated[tuple[str, ...], msgspec.Meta(max_length=1000)] = ()
    ca_certificate: Certificate = None
    reminder_seconds: Annotated[int, msgspec.Meta(ge=0, le=86_400)] = 900

    def __repr__(self) -> str:
        """Omit the credentials, so that they cannot reach a log."""
        return f"{type(self).__name__}(name={self.name!r})"

    def is_subscribed(self, alarm: Alarm, sensors: Sequence[SensorInfo]) -> bool:
        """Return whether this channel gets the events of `alarm`, whose link has `sensors`."""
        is_severe = SEVERITY_RANKS[alarm.max_severity] >= SEVERITY_RANKS[self.min_severity]
        if not self.dams or alarm.trigger.condition == "site_unavailable":
            return is_severe
        return is_severe and any(dam in self.dams for dam in list_dams(alarm, sensors))


class WebhookChannel(_Channel, frozen=True, kw_only=True, tag="webhook"):
    """Events are POSTed as JSON to `url`, signed with `secret` if it is set."""

    url: Annotated[str, msgspec.Meta(max_length=2000)]
    secret: Credential = None

    def __post_init__(self) -> None:
        try:
            url = httpx.URL(self.url)
            msgspec.convert((url.raw_host.decode(), url.port or 1), tuple[Host, Port])
        except (httpx.InvalidURL, msgspec.ValidationError, UnicodeError) as error:
            raise InvalidInputError("url must have a valid host and port") from error
        if url.scheme not in ("http", "https"):
            raise InvalidInputError(f"the scheme of url must be http or https, got {url.scheme!r}")

    def redact_secrets(self) -> "WebhookChannel":
        """Return a copy for display. The path of a webhook is often its credential."""
        url = httpx.URL(self.url)
        return msgspec.structs.replace(
            self,
            url=f"{url.scheme}://{url.netloc.decode()}/{REDACTED}",
            secret=self.secret and REDACTED,
        )


class EmailChannel(_Channel, frozen=True, kw_only=True, tag="email"):
    """Events are sent as plain text through the SMTP server at `host`.

    `digest_seconds` is the interval between emails during a flood. 0 disables the rate limit.
    """

    host: Host
    port: Port = 587
    security: Literal["starttls", "tls", "none"] = "starttls"
    username: Credential = None
    password: Credential = None
    sender: _Address
    recipients: Annotated[tuple[_Address, ...], msgspec.Meta(min_length=1, max_length=50)]
    digest_seconds: Annotated[int, msgspec.Meta(ge=0, le=3600)] = 300

    def __post_init__(self) -> None:
        if (self.username is None) != (self.password is None):
            raise InvalidInputError("username and password must be set together")
        if self.password is not None and self.security == "none":
            raise InvalidInputError("a password requires security 'starttls' or 'tls', got 'none'")

    def redact_secrets(self) -> "EmailChannel":
        """Return a copy for display."""
        return msgspec.structs.replace(self, password=self.password and REDACTED)


Channel = WebhookChannel | EmailChannel
