"""The checks that a link's owner makes on an API request which another node has forwarded."""

from rokstad.configuration.model import Configuration
from rokstad.context.node_context import NodeContext
from rokstad.errors import InvalidInputError, UnavailableError

# Alarms stay available without a majority of the nodes, so an owner waits only this long for one.
_CONFIRMATION_TIMEOUT_SECONDS = 1.0


class InvalidTokenError(InvalidInputError):
    """A token became invalid after its request had been authenticated. It has status 401."""


def require_valid_token(
    context: NodeContext, token_hash: str, configuration: Configuration | None = None
) -> None:
    """Raise `InvalidTokenError` unless the token is valid in `configuration`, or the node's."""
    if not context.is_token_valid((configuration or context.configuration).tokens.get(token_hash)):
        raise InvalidTokenError("the token expired or was revoked during the request")


async def authorize_change(context: NodeContext, token_hash: str | None) -> None:
    """Raise unless the token is still valid. None stands for a change that a node makes itself."""
    if token_hash is None:
        return
    is_confirmed = await context.confirm_configuration(_CONFIRMATION_TIMEOUT_SECONDS)
    if not is_confirmed and token_hash not in context.configuration.tokens:
        raise UnavailableError(f"{context.name} cannot confirm the token with a majority of nodes")
    require_valid_token(context, token_hash)


async def fetch_generation(context: NodeContext, generation: int) -> bool:
    """Return whether the node has `generation` or a later one, after an attempt to fetch it."""
    if context.configuration.generation < generation:
        await context.confirm_configuration(_CONFIRMATION_TIMEOUT_SECONDS)
    return context.configuration.generation >= generation
