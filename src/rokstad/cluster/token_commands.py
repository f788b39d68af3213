"""The commands that create and revoke API tokens."""

from msgspec.structs import replace

from rokstad.cluster.command import Command
from rokstad.cluster.configuration import Configuration, Role, Token
from rokstad.errors import InvalidInputError

MAX_TOKEN_COUNT = 1000


class CreateToken(Command, frozen=True):
    secret_hash: str
    token: Token

    def apply_to(self, configuration: Configuration) -> Configuration:
        name = self.token.name
        if any(other.name == name for other in configuration.tokens.values()):
            raise InvalidInputError(f"a token with the name {name!r} exists; revoke it first")
        if len(configuration.tokens) >= MAX_TOKEN_COUNT:
            raise InvalidInputError(f"at most {MAX_TOKEN_COUNT} tokens are allowed")
        return replace(configuration, tokens=configuration.tokens | {self.secret_hash: self.token})


class RevokeToken(Command, frozen=True):
    name: str

    def apply_to(self, configuration: Configuration) -> Configuration:
        name = self.name
        tokens = {key: token for key, token in configuration.tokens.items() if token.name != name}
        if len(tokens) == len(configuration.tokens):
            raise InvalidInputError(f"no token has the name {name[:80]!r}")
        if all(token.role is not Role.ADMIN for token in tokens.values()):
            raise InvalidInputError(f"{name!r} is the last admin token; create another one first")
        return replace(configuration, tokens=tokens)


TokenCommand = CreateToken | RevokeToken
