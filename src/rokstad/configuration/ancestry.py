"""Records the ancestors of a configuration, since a restore or a lost disk forks its history."""

from msgspec.structs import replace

from rokstad.configuration.model import ANCESTORS_KEY, Configuration

_ENTRY_BYTES = 8
_MAX_ANCESTOR_COUNT = 1000


def advance_generation(configuration: Configuration, now_ns: int) -> Configuration:
    """Return the edited `configuration` as the next generation."""
    data = _encode_history(configuration)
    documents = configuration.documents | {
        ANCESTORS_KEY: data[: _MAX_ANCESTOR_COUNT * _ENTRY_BYTES]
    }
    generation = configuration.generation + 1
    return replace(configuration, generation=generation, updated_at_ns=now_ns, documents=documents)


def may_descend_from(configuration: Configuration, other: Configuration) -> bool:
    """Return whether `other` is `configuration` or an ancestor of it.

    A generation that is too old to be recorded counts as one if it has the same recovery epoch.
    """
    distance = configuration.generation - other.generation
    if distance < 0 or configuration.recovery_epoch < other.recovery_epoch:
        return False
    data = _encode_history(configuration)
    entry = data[distance * _ENTRY_BYTES :][:_ENTRY_BYTES]
    if not entry:
        return configuration.recovery_epoch == other.recovery_epoch
    # A restore without credentials subtracts 1 ns.
    return abs(int.from_bytes(entry, signed=True) - other.updated_at_ns) <= 1


def _encode_history(configuration: Configuration) -> bytes:
    ancestors = configuration.documents.get(ANCESTORS_KEY, b"")
    return configuration.updated_at_ns.to_bytes(_ENTRY_BYTES, signed=True) + ancestors
