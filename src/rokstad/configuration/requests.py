"""Gives each request one outcome, however often and to whichever nodes it is sent."""

from typing import Annotated

import msgspec
from msgspec.structs import replace

from rokstad.configuration.edges import EdgeCommand
from rokstad.configuration.incarnations import Recovery
from rokstad.configuration.model import Configuration, RequestOutcome
from rokstad.configuration.node_commands import NodeCommand
from rokstad.configuration.sensor_commands import SensorCommand
from rokstad.configuration.token_commands import TokenCommand
from rokstad.configuration.versions import FinalizeUpgrade
from rokstad.errors import UnavailableError

AnyCommand = NodeCommand | SensorCommand | TokenCommand | EdgeCommand | FinalizeUpgrade

# A sender repeats a request for seconds, in which far fewer requests are committed.
MAX_OUTCOME_COUNT = 1024
# Keeps the recorded refusals small, since every change sends them to every node.
_MAX_REFUSAL_LENGTH = 500


class IdentifiedRequest(msgspec.Struct, frozen=True):
    """`observed_generation` is one that the sender saw before its first attempt."""

    request_id: Annotated[bytes, msgspec.Meta(max_length=16)]
    observed_generation: int

    def find_outcome(self, configuration: Configuration) -> RequestOutcome | None:
        """Return the recorded outcome, or None if the request certainly has none."""
        outcomes = configuration.request_outcomes
        for outcome in outcomes:
            if outcome.request_id == self.request_id:
                return outcome
        if len(outcomes) >= MAX_OUTCOME_COUNT and outcomes[0].generation > self.observed_generation:
            raise UnavailableError(
                f"{MAX_OUTCOME_COUNT} later commands were committed, so the outcome of this one is "
                "unknown; check with `rokstad cluster show`"
            )
        return None

    def record_outcome(
        self, configuration: Configuration, refusal: str | None = None
    ) -> Configuration:
        """Add the outcome to a configuration that is about to become the next generation."""
        outcome = RequestOutcome(
            self.request_id, configuration.generation + 1, refusal and refusal[:_MAX_REFUSAL_LENGTH]
        )
        outcomes = (*configuration.request_outcomes, outcome)[-MAX_OUTCOME_COUNT:]
        return replace(configuration, request_outcomes=outcomes)


class CommandRequest(IdentifiedRequest, frozen=True):
    """An administrator's command."""

    command: AnyCommand
    # If set, any newer configuration that unreachable nodes hold is given up.
    recovery: Recovery | None = None
    # Whether an earlier attempt may still be queued, so that a refusal must be recorded too.
    is_retry: bool = False
