"""Operators' actions, and the queue in the configuration from which links log them.

An action enters the queue in the same commit as the change that it describes. The owner of each
link copies it to the link's permanent log, and it leaves the queue only after all have done so.
"""

import hashlib
import zlib
from collections.abc import Iterable, Mapping
from functools import lru_cache
from typing import Any, Literal

import msgspec

from rokstad.configuration.model import Configuration
from rokstad.errors import UnavailableError

# The key of the queue in `Configuration.documents`.
_DOCUMENT_KEY = "actions"
# The compressed size of the queue: about 10,000 changes of rules.
_MAX_QUEUE_BYTES = 384 << 10


class OperatorAction(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What the token `user` did at `wall_time` to the sensors that match all selectors.

    `type` is a name such as "rule_changed", and `message` is one line for people. `old` and `new`
    are values that JSON can represent.
    """

    type: str
    user: str
    wall_time: float
    message: str
    comment: str = ""
    sensor: str | None = None
    kind: str | None = None
    link: str | None = None
    dam: str | None = None
    old: Any = None
    new: Any = None

    @property
    def id(self) -> str:
        """A hash of the content, which is the same in the log of every link."""
        return hashlib.blake2s(msgspec.msgpack.encode(self), digest_size=10).hexdigest()

    @property
    def scope(self) -> tuple[str | None, ...]:
        """The selectors, in the order of an alarm rule's."""
        return self.sensor, self.kind, self.link, self.dam


def get_queued_actions(configuration: Configuration) -> Mapping[str, OperatorAction]:
    """Return the queue by id, oldest first. It is the same object while it is unchanged."""
    return _decode_queue(configuration.documents.get(_DOCUMENT_KEY))


def record_actions(
    configuration: Configuration, actions: Iterable[OperatorAction]
) -> Configuration:
    """Return `configuration` with `actions` appended to its queue."""
    return _store_queue(configuration, [*get_queued_actions(configuration).values(), *actions])


def remove_logged_actions(configuration: Configuration, last_id: str) -> Configuration:
    """Return `configuration` without the action `last_id` and those before it."""
    return _store_queue(
        configuration, list_later_actions(get_queued_actions(configuration), last_id)
    )


def list_later_actions(queue: Mapping[str, OperatorAction], last_id: str) -> list[OperatorAction]:
    """Return the actions after `last_id`, or all if `queue` does not have that id."""
    start = list(queue).index(last_id) + 1 if last_id in queue else 0
    return list(queue.values())[start:]


def _store_queue(configuration: Configuration, actions: list[OperatorAction]) -> Configuration:
    data = zlib.compress(msgspec.msgpack.encode((1, actions)))
    if len(data) > _MAX_QUEUE_BYTES:
        raise UnavailableError(
            f"the change cannot be logged: {len(actions):,} changes would wait for the links' "
            "logs; repeat it once `rokstad status` shows an owner for every link"
        )
    documents = configuration.documents | {_DOCUMENT_KEY: data}
    return msgspec.structs.replace(configuration, documents=documents)


@lru_cache(maxsize=2)
def _decode_queue(data: bytes | None) -> dict[str, OperatorAction]:
    if data is None:
        return {}
    queue_type = tuple[Literal[1], list[OperatorAction]]
    _, actions = msgspec.msgpack.decode(zlib.decompress(data), type=queue_type)
    return {action.id: action for action in actions}
