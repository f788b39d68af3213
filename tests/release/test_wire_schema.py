"""This release decodes the messages of the lowest cluster version that it supports."""

import lzma

import msgspec
import pytest
from msgspec import inspect

from tests.release.wire_schema import (
    SCHEMA_PATH,
    describe_schema,
    describe_type,
    find_incompatible_lines,
)


def test_messages_have_only_gained_optional_fields():
    released = set(lzma.decompress(SCHEMA_PATH.read_bytes()).decode().splitlines())
    assert find_incompatible_lines(released, describe_schema()) == []


@pytest.mark.parametrize(
    ("fields", "is_compatible"),
    [
        ([("renamed", int), ("text", str), ("added", int, 0)], True),
        ([("number", int), ("text", str), ("added", int)], False),
        ([("text", str), ("number", int)], False),
        ([("number", int)], False),
    ],
)
def test_changes_of_a_message_are_classified(fields, is_compatible):
    old, new = (
        set(describe_type(inspect.type_info(msgspec.defstruct("A", each, array_like=True)), ""))
        for each in ([("number", int), ("text", str)], fields)
    )
    assert (not find_incompatible_lines(old, new)) == is_compatible
