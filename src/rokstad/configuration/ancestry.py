"""Records the ancestors of a configuration, since a restore or a lost disk forks its history."""

from msgspec.structs import replace

from rokstad.configuration.model import ANCESTORS_KEY, USER_GENERATION_KEY, Configuration

_ENTRY_BYTES = 8
_MAX_ANCESTOR_COUNT = 1000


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
    history = _decode_history(configuration)
    if other.generation in history:
        return _is_same_time(history[other.generation], other.updated_at_ns)
    is_truncated = len(history) > _MAX_ANCESTOR_COUNT
    return not is_truncated or configuration.recovery_epoch == other.recovery_epoch


def may_lack_user_changes(configuration: Configuration, other: Configuration) -> bool:
    """Return whether the latest change by a user in `other` is no ancestor of `configuration`.

    Any generation that an earlier release has committed can be such a change.
    """
    if _get_user_generation(configuration) < _get_user_generation(other):
        return True
    history, other_history = _decode_history(configuration), _decode_history(other)
    generation = max(_get_user_generation(other), min(other_history))
    return generation in history and not _is_same_time(
        history[generation], other_history[generation]
    )


def _get_user_generation(configuration: Configuration) -> int:
    return int.from_bytes(configuration.documents.get(USER_GENERATION_KEY, b""))


def _is_same_time(first_ns: int, second_ns: int) -> bool:
    """A restore without credentials subtracts 1 ns."""
    return abs(first_ns - second_ns) <= 1


def _decode_history(configuration: Configuration) -> dict[int, int]:
    """Return the `updated_at_ns` of `configuration` and its recorded ancestors, by generation."""
    data = _encode_history(configuration)
    entries = (data[offset : offset + _ENTRY_BYTES] for offset in range(0, len(data), _ENTRY_BYTES))
    return {
        configuration.generation - distance: int.from_bytes(entry, signed=True)
        for distance, entry in enumerate(entries)
    }


def _encode_history(configuration: Configuration) -> bytes:
    ancestors = configuration.documents.get(ANCESTORS_KEY, b"")
    return configuration.updated_at_ns.to_bytes(_ENTRY_BYTES, signed=True) + ancestors
