"""Describes the messages between processes and the shared records, one field to a line.

After raising MIN_CLUSTER_VERSION, run this in the release that introduced that version:
python -m tests.release.wire_schema
"""

import gc
import importlib
import lzma
import pkgutil
from pathlib import Path

from msgspec import inspect

import rokstad
from rokstad.configuration.model import Configuration
from rokstad.gateway import edge_messages as gateway_messages
from rokstad.net.calls import Call, OneWayCall
from rokstad.net.connection import Frame, Hello
from rokstad.ownership import edge_messages as owner_messages
from rokstad.replication import frames

SCHEMA_PATH = Path(__file__).with_name("wire-schema.txt.xz")
REQUIRED_SUFFIX = " is required"


def describe_type(info, path, parents=()):
    """Yield the lines of `info`. They omit the names that are not encoded."""
    if isinstance(info, inspect.Metadata):
        yield from describe_type(info.type, path, parents)
    elif isinstance(info, inspect.UnionType):
        for member in info.types:
            yield from describe_type(member, path, parents)
    elif hasattr(info, "fields"):
        is_array = isinstance(info, inspect.NamedTupleType) or getattr(info, "array_like", False)
        tag = getattr(info, "tag", None)
        yield (path := f"{path}:{'array' if is_array else 'map'}{'' if tag is None else [tag]}")
        for index, field in enumerate(() if info.cls in parents else info.fields):
            field_path = f"{path}/{index if is_array else field.encode_name}"
            yield from describe_type(field.type, field_path, (*parents, info.cls))
            if field.required:
                yield field_path + REQUIRED_SUFFIX
    elif isinstance(info, inspect.LiteralType):
        yield from (f"{path}={value!r}" for value in info.values)
    elif isinstance(info, inspect.EnumType):
        yield from (f"{path}={member.value!r}" for member in info.cls)
    elif isinstance(info, inspect.DictType):
        yield from describe_type(info.key_type, f"{path}:keys", parents)
        yield from describe_type(info.value_type, f"{path}:values", parents)
    elif isinstance(info, inspect.CollectionType):
        yield from describe_type(info.item_type, f"{path}:items", parents)
    elif isinstance(info, inspect.TupleType):
        for index, item_type in enumerate(info.item_types):
            yield from describe_type(item_type, f"{path}:{index}of{len(info.item_types)}", parents)
    else:
        yield f"{path}:{type(info).__name__}"


def list_root_types():
    yield from ((each.__name__, each) for each in (Configuration, Frame, Hello))
    for module in frames, gateway_messages, owner_messages:
        yield from ((name, e.type) for name, e in vars(module).items() if name.endswith("DECODER"))
    for module in pkgutil.walk_packages(rokstad.__path__, "rokstad."):
        importlib.import_module(module.name)
    for value in gc.get_objects():
        if issubclass(type(value), Call):
            yield f"{value.channel} request", value._request_type
            yield f"{value.channel} reply", value._reply_type
        elif type(value) is OneWayCall:
            yield value._channel, value._message_type


def describe_schema():
    roots = dict.fromkeys(list_root_types())
    return {line for name, each in roots for line in describe_type(inspect.type_info(each), name)}


def find_incompatible_lines(old, new):
    """Return the fields that are gone or changed, and those that either side requires alone."""
    required = {line for line in new - old if line.endswith(REQUIRED_SUFFIX)}
    removed = {line for line in old - new if not line.endswith(REQUIRED_SUFFIX)}
    return sorted(removed | {line for line in required if line.rpartition("/")[0] in old})


if __name__ == "__main__":
    SCHEMA_PATH.write_bytes(lzma.compress("\n".join(sorted(describe_schema())).encode()))
