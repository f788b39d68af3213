"""The names by which an operator selects the branches of an installation."""

import re

from rokstad.errors import InvalidInputError
from rokstad.protocol.inventory import MAX_LINK_ADDRESSES
from rokstad.protocol.streams import MIN_BRANCH_ID

# The name of the branch whose id is its address.
_FIRST_NAME = "first"


def format_branch(stream_id: int) -> str:
    """Return the name by which an operator selects a branch of an installation."""
    if stream_id < MIN_BRANCH_ID:
        return _FIRST_NAME
    return f"b{(stream_id - MIN_BRANCH_ID) // MAX_LINK_ADDRESSES:08x}"


def parse_branch(name: str, address: int) -> int:
    """Invert `format_branch`, or raise `InvalidInputError`."""
    if name == _FIRST_NAME:
        return address
    if not re.fullmatch("b[0-9a-f]{8,12}", name):
        raise InvalidInputError(
            f"branch must be a name from `rokstad instrument excluded`, got {name[:60]!r}"
        )
    return MIN_BRANCH_ID + int(name[1:], 16) * MAX_LINK_ADDRESSES + address
