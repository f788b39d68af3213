"""Each generation carries the hashes of its ancestors, which show whether two copies diverge."""

from msgspec.structs import replace

from rokstad.configuration.model import HASH_BYTES, Configuration

_MAX_ANCESTOR_COUNT = 1000
# Commit 5d861fb ranked diverged copies by these documents.
_OBSOLETE_KEYS = ("ancestors/1", "user-generation/1")


def advance_generation(configuration: Configuration, now_ns: int) -> Configuration:
    """Return the edited `configuration` as the next generation."""
    hashes = configuration.generation_hash + configuration.ancestor_hashes
    return replace(
        configuration,
        generation=configuration.generation + 1,
        updated_at_ns=now_ns,
        ancestor_hashes=hashes[: _MAX_ANCESTOR_COUNT * HASH_BYTES],
        documents={
            key: data for key, data in configuration.documents.items() if key not in _OBSOLETE_KEYS
        },
    )


def find_generation_hash(configuration: Configuration, generation: int) -> bytes | None:
    """Return the hash of `generation` in the history of `configuration`, if that records it."""
    offset = (configuration.generation - generation) * HASH_BYTES
    hashes = configuration.generation_hash + configuration.ancestor_hashes
    return hashes[offset : offset + HASH_BYTES] if 0 <= offset < len(hashes) else None


def descends_from(configuration: Configuration, other: Configuration) -> bool:
    """Return whether `other` is `configuration`, or a recorded ancestor of it."""
    return find_generation_hash(configuration, other.generation) == other.generation_hash


def may_descend_from(configuration: Configuration, other: Configuration) -> bool:
    """Like `descends_from`, but also true for a generation before the recorded ancestors."""
    expected = None, other.generation_hash
    is_match = find_generation_hash(configuration, other.generation) in expected
    return is_match and other.generation <= configuration.generation
