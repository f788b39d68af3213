"""JSON request bodies that are msgspec structs, as the configuration stores them."""

from collections.abc import Callable
from typing import Any, Generic, TypeVar

import msgspec
from fastapi import Request

from rokstad.errors import DECODE_ERRORS, InvalidInputError, describe_validation_error

_Body = TypeVar("_Body")


def _convert_decoding_error(error: Exception) -> InvalidInputError:
    return InvalidInputError(describe_validation_error(error)[:300])


def _inline_references(schema: Any, components: dict[str, Any]) -> Any:
    """Return `schema` with each `$ref` replaced by its entry in `components`."""
    if isinstance(schema, list):
        return [_inline_references(item, components) for item in schema]
    if not isinstance(schema, dict):
        return schema
    if "$ref" in schema:
        return _inline_references(components[schema["$ref"]], components)
    # A discriminator consists of references.
    return {
        key: _inline_references(value, components)
        for key, value in schema.items()
        if key != "discriminator"
    }


class JsonBody(Generic[_Body]):
    """The decoder and the OpenAPI declaration of a struct, a union of them, or a list."""

    def __init__(
        self,
        body_type: Any,
        *,
        is_list: bool = False,
        convert_error: Callable[[Exception], InvalidInputError] = _convert_decoding_error,
    ) -> None:
        self._convert_error = convert_error
        self._decoder: msgspec.json.Decoder[_Body] = msgspec.json.Decoder(
            list[body_type] if is_list else body_type
        )
        (root,), components = msgspec.json.schema_components([body_type], ref_template="{name}")
        schema = _inline_references(root, components)
        list_schema = {"type": "array", "items": schema}
        content = {"application/json": {"schema": list_schema if is_list else schema}}
        self.openapi = {"requestBody": {"required": True, "content": content}}

    async def read_value(self, request: Request) -> _Body:
        """Return the validated body, or raise `InvalidInputError` naming the field."""
        return self.decode_value(await request.body())

    def decode_value(self, content: bytes) -> _Body:
        """Like `read_value`, for the bytes of a body."""
        try:
            return self._decoder.decode(content)
        except DECODE_ERRORS as error:
            raise self._convert_error(error) from None
