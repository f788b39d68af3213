"""The base of the typed commands that change the configuration."""

import msgspec

from rokstad.configuration.model import Configuration


class Command(
    msgspec.Struct, frozen=True, tag=True, forbid_unknown_fields=True, omit_defaults=True
):
    """An intended change. The committing node applies it to the newest configuration.

    A node of an earlier release refuses a command only if it uses a new field.
    """

    def apply_to(self, configuration: Configuration) -> Configuration:
        """Return the changed configuration, or raise `InvalidInputError`. It performs no I/O."""
        raise NotImplementedError
