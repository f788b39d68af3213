"""The commands that create, revoke and reinstate API tokens. Each is logged."""

from msgspec.structs import replace

from rokstad.configuration.command import Command
from rokstad.configuration.model import Configuration, Token, TokenEvent
from rokstad.configuration.revocations import begin_revocation
from rokstad.errors import InvalidInputError

# Expired tokens count until they are revoked.
MAX_TOKEN_COUNT = 1000
# The log is part of the configuration, which every change sends to every node.
MAX_TOKEN_EVENT_COUNT = 5000


class CreateToken(Command, frozen=True):
    """Adds a token, which replaces an expired or suspended one of the same name."""

    secret_hash: str
    token: Token

    def apply_to(self, configuration: Configuration) -> Configuration:
        token = self.token
        for other in configuration.tokens.values():
            is_invalid = other.is_suspended or other.is_expired(token.created_at)
            if other.name == token.name and not is_invalid:
                raise InvalidInputError(
                    f"a token with the name {token.name!r} exists; revoke it first"
                )
        tokens = _remove_token(configuration, token.name) | {self.secret_hash: token}
        if len(tokens) > MAX_TOKEN_COUNT:
            raise InvalidInputError(
                f"at most {MAX_TOKEN_COUNT} tokens are allowed, including expired ones"
            )
        event = TokenEvent("created", token, token.created_by, token.created_at)
        return _record_event(replace(configuration, tokens=tokens), event)


class RevokeToken(Command, frozen=True):
    """`user` is the name of the caller's token, and `wall_time` is in Unix seconds."""

    name: str
    user: str = ""
    wall_time: int = 0

    def apply_to(self, configuration: Configuration) -> Configuration:
        name = self.name
        token = configuration.tokens[_find_token_key(configuration, name)]
        tokens = _remove_token(configuration, name)
        if token.is_permanent_admin and not any(
            each.is_permanent_admin for each in tokens.values()
        ):
            raise InvalidInputError(
                f"{name!r} is the last admin token that does not expire; create another one first"
            )
        event = TokenEvent("revoked", token, self.user, self.wall_time)
        revoked = _record_event(replace(configuration, tokens=tokens), event)
        return begin_revocation(revoked, "token", name)


class ReinstateToken(Command, frozen=True):
    """Makes a suspended token valid again. The fields are those of `RevokeToken`."""

    name: str
    user: str = ""
    wall_time: int = 0

    def apply_to(self, configuration: Configuration) -> Configuration:
        key = _find_token_key(configuration, self.name)
        if not configuration.tokens[key].is_suspended:
            return configuration
        token = replace(configuration.tokens[key], is_suspended=False)
        event = TokenEvent("reinstated", token, self.user, self.wall_time)
        tokens = configuration.tokens | {key: token}
        return _record_event(replace(configuration, tokens=tokens), event)


TokenCommand = CreateToken | RevokeToken | ReinstateToken


def _find_token_key(configuration: Configuration, name: str) -> str:
    for key, token in configuration.tokens.items():
        if token.name == name:
            return key
    raise InvalidInputError(f"no token has the name {name[:80]!r}")


def _remove_token(configuration: Configuration, name: str) -> dict[str, Token]:
    return {key: token for key, token in configuration.tokens.items() if token.name != name}


def _record_event(configuration: Configuration, event: TokenEvent) -> Configuration:
    events = (*configuration.token_events, event)[-MAX_TOKEN_EVENT_COUNT:]
    return replace(configuration, token_events=events)
