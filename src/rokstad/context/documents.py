"""Typed access to the documents of the replicated configuration."""

from collections.abc import Callable
from typing import Generic, Literal, TypeVar

import msgspec

from rokstad.configuration.model import Configuration
from rokstad.context.node_context import NodeContext


class Document(msgspec.Struct, frozen=True, kw_only=True):
    """The base of a document. Its default value applies until it is first stored."""

    version: Literal[1] = 1


_Document = TypeVar("_Document", bound=Document)


class DocumentHandle(Generic[_Document]):
    """One key of `Configuration.documents`."""

    def __init__(self, context: NodeContext, key: str, document_type: type[_Document]) -> None:
        self._context, self._key, self._type = context, key, document_type
        self._data: bytes | None = None
        self._value = document_type()

    def get_value(self) -> _Document:
        """Return the document. It is the same object for as long as it is unchanged."""
        data = self._context.configuration.documents.get(self._key)
        if data != self._data:
            self._value = self._decode_value(data)
        self._data = data
        return self._value

    async def update_value(self, edit: Callable[[_Document], _Document]) -> None:
        """Apply the pure function `edit`, and return once a majority has stored the result."""

        def edit_configuration(configuration: Configuration) -> Configuration:
            value = edit(self._decode_value(configuration.documents.get(self._key)))
            return self._store_value(configuration, value)

        await self._context.update_configuration(edit_configuration)

    def _store_value(self, configuration: Configuration, value: _Document) -> Configuration:
        documents = configuration.documents | {self._key: msgspec.msgpack.encode(value)}
        return msgspec.structs.replace(configuration, documents=documents)

    def _decode_value(self, data: bytes | None) -> _Document:
        return self._type() if data is None else msgspec.msgpack.decode(data, type=self._type)
