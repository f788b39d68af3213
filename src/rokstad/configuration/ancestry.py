"""Records the ancestors of a configuration, since a restore or a lost disk forks its history."""

import msgspec
from msgspec.structs import replace

from rokstad.configuration.model import (
    ANCESTORS_KEY,
    USER_GENERATION_KEY,
    Configuration,
    TokenEvent,
)
from rokstad.configuration.token_commands import MAX_TOKEN_EVENT_COUNT

_ENTRY_BYTES = 8
_MAX_ANCESTOR_COUNT = 1000


class UserChange(msgspec.Struct, frozen=True, array_like=True):
    """Identifies the latest change by a user in a configuration."""

    # 0 if no such change has been recorded.
    user_generation: int
    # `user_generation` or, if that is older, the oldest recorded ancestor.
    generation: int
    recovery_epoch: int
    # The `updated_at_ns` of `generation`.
    time_ns: int
    # The newest entry of the token log.
    token_event: TokenEvent | None


def advance_generation(
    configuration: Configuration, now_ns: int, *, is_user_change: bool = False
) -> Configuration:
    """Return the edited `configuration` as the next generation."""
    data = _encode_history(configuration)
    documents = configuration.documents | {
        ANCESTORS_KEY: data[: _MAX_ANCESTOR_COUNT * _ENTRY_BYTES]
    }
    generation = configuration.generation + 1
    if is_user_change:
        documents[USER_GENERATION_KEY] = generation.to_bytes(_ENTRY_BYTES)
    return replace(configuration, generation=generation, updated_at_ns=now_ns, documents=documents)


def may_descend_from(configuration: Configuration, other: Configuration) -> bool:
    """Return whether `other` is `configuration` or an ancestor of it.

    Earlier releases recorded no ancestors, so a generation before the first recorded one counts.
    If the record has been truncated, it must also have the same recovery epoch.
    """
    if (
        configuration.generation < other.generation
        or configuration.recovery_epoch < other.recovery_epoch
    ):
        return False
    if other.generation in _list_generations(configuration):
        return has_common_ancestor(configuration, other, other.generation)
    return not _is_truncated(configuration) or configuration.recovery_epoch == other.recovery_epoch


def has_common_ancestor(first: Configuration, second: Configuration, min_generation: int) -> bool:
    """Return whether both record one ancestor whose generation is at least `min_generation`."""
    ranges = _list_generations(first), _list_generations(second)
    generation = max(min_generation, *(each.start for each in ranges))
    return all(generation in each for each in ranges) and _is_same_time(
        _get_time_ns(first, generation), _get_time_ns(second, generation)
    )


def get_user_change(configuration: Configuration) -> UserChange:
    """Return the latest change by a user. Any generation of an earlier release can be one."""
    user_generation = _get_user_generation(configuration)
    generation = max(user_generation, _list_generations(configuration).start)
    time_ns = _get_time_ns(configuration, generation)
    event = configuration.token_events[-1] if configuration.token_events else None
    return UserChange(user_generation, generation, configuration.recovery_epoch, time_ns, event)


def may_lack_user_change(configuration: Configuration, change: UserChange) -> bool:
    """Return whether `change` may be no ancestor of `configuration`.

    Among the generations of an earlier release, the evidence is an entry of the token log that
    `configuration` lacks, or a lower generation with a later time.
    """
    if _get_user_generation(configuration) < change.user_generation:
        return True
    events = configuration.token_events
    if change.token_event not in (None, *events) and len(events) < MAX_TOKEN_EVENT_COUNT:
        return True
    generations = _list_generations(configuration)
    if change.generation in generations:
        return not _is_same_time(_get_time_ns(configuration, change.generation), change.time_ns)
    return (
        change.generation < generations.start
        and not _is_truncated(configuration)
        and change.time_ns > _get_time_ns(configuration, generations.start)
    )


def _get_user_generation(configuration: Configuration) -> int:
    return int.from_bytes(configuration.documents.get(USER_GENERATION_KEY, b""))


def _is_same_time(first_ns: int, second_ns: int) -> bool:
    """A restore without credentials subtracts 1 ns."""
    return abs(first_ns - second_ns) <= 1


def _is_truncated(configuration: Configuration) -> bool:
    return len(_list_generations(configuration)) > _MAX_ANCESTOR_COUNT


def _list_generations(configuration: Configuration) -> range:
    """Return the generations of `configuration` and its recorded ancestors."""
    ancestor_count = len(configuration.documents.get(ANCESTORS_KEY, b"")) // _ENTRY_BYTES
    return range(configuration.generation - ancestor_count, configuration.generation + 1)


def _get_time_ns(configuration: Configuration, generation: int) -> int:
    """Return the `updated_at_ns` of `generation`, which must be in `_list_generations`."""
    offset = (configuration.generation - generation) * _ENTRY_BYTES
    entry = _encode_history(configuration)[offset : offset + _ENTRY_BYTES]
    return int.from_bytes(entry, signed=True)


def _encode_history(configuration: Configuration) -> bytes:
    ancestors = configuration.documents.get(ANCESTORS_KEY, b"")
    return configuration.updated_at_ns.to_bytes(_ENTRY_BYTES, signed=True) + ancestors
