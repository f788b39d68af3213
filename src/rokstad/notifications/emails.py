"""Division of events into emails, and isolation of the events that an SMTP server rejects."""

from collections.abc import AsyncIterator, Callable, Sequence

from msgspec.structs import replace

from rokstad.alarms.channels import EmailChannel
from rokstad.alarms.digest import create_digest
from rokstad.alarms.model import AlarmEvent
from rokstad.notifications.mailer import EmailResult, Mailer
from rokstad.notifications.senders import NotificationError
from rokstad.protocol.inventory import SensorInfo


class EmailPoster:
    """Mails one sequence of events. `report_refusal` gets each event that is rejected alone.

    Such an event is set aside only if it fails again after the server has accepted a later one. A
    server that rejects everything is misconfigured, and must get all events after its repair.
    """

    def __init__(
        self, mailer: Mailer, report_refusal: Callable[[Sequence[AlarmEvent], str], None]
    ) -> None:
        self._mailer, self._report_refusal = mailer, report_refusal
        # The ids of the events that were reported as rejected, and are not set aside yet.
        self.refused_ids: set[str] = set()
        # Those of them whose content was rejected in an email of their own.
        self._isolated_ids: set[str] = set()

    @property
    def is_refusing_content(self) -> bool:
        """Whether the first event is rejected, and a later one would be tried."""
        return bool(self._isolated_ids)

    async def mail_events(
        self,
        channel: EmailChannel,
        recipients: Sequence[str],
        events: Sequence[AlarmEvent],
        sensors: Sequence[SensorInfo],
    ) -> AsyncIterator[tuple[Sequence[AlarmEvent], EmailResult]]:
        """Yield the events of each email with its result, in order. Skipped ones are set aside.

        Raises `NotificationError` if the events after the last yielded one are to be repeated.
        """
        parts, send_digest, reason = [events], self._mailer.submit_digest, ""
        # The rejected events since the last result, and a later part that was accepted before them.
        skipped: list[AlarmEvent] = []
        early_part: Sequence[AlarmEvent] | None = None
        early_result: EmailResult | None = None
        while parts:
            part, result = parts.pop(), EmailResult()
            ids = {event.id for event in part}
            if part is not events and ids <= self._isolated_ids:
                skipped += part
                continue
            if part is early_part and early_result:
                result = early_result
            elif recipients and part:
                addressed = replace(channel, recipients=tuple(recipients))
                result = await send_digest(addressed, create_digest(part, sensors))
            # The rate limit has admitted these events, so it does not delay their parts.
            send_digest, reason = self._mailer.send_digest, result.refusal or reason
            if result.refused_part == "session":
                self._record_refusal(part[0], reason)
                break
            if result.refused_part != "content" and skipped and early_part is None:
                # The server may have been repaired. If so, this part is repeated after the others.
                parts, early_part, early_result = [*parts, part, skipped.copy()], part, result
                self._isolated_ids.clear()
            elif result.refused_part != "content":
                skipped, early_result = [], None
                early_part = None if part is early_part else early_part
                if not result.delay_seconds:
                    self.refused_ids.clear()
                    self._isolated_ids.clear()
                recipients = [each for each in recipients if each not in result.deferred_recipients]
                yield part, result
                if not parts:
                    return
            elif middle := len(part) // 2:
                parts += [part[middle:], part[:middle]]
            else:
                skipped += part
                self._isolated_ids |= ids
                self._record_refusal(part[0], reason)
        raise NotificationError(reason)

    def _record_refusal(self, event: AlarmEvent, reason: str) -> None:
        if event.id not in self.refused_ids:
            self.refused_ids.add(event.id)
            self._report_refusal([event], reason)
