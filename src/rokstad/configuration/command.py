"""The base of the typed commands that change the configuration."""

import msgspec

from rokstad.configuration.model import Configuration


class Command(msgspec.Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """An intended change. The committing node applies it to the newest configuration."""

    def apply_to(self, configuration: Configuration) -> Configuration:
        """Return the changed configuration, or raise `InvalidInputError`. It performs no I/O."""
        raise NotImplementedError
