"""What a gateway passes from one collector of a link to the next."""

import msgspec

from rokstad.protocol.records import Revision


class OpenGrants(msgspec.Struct, frozen=True, array_like=True):
    """What a beacon leaves in force. The answer to a tick before `free_second` could overlap it.

    Addresses below `sensor_count` can use their standing grants before the second `lease_end`.
    `rate_revision` is that of the newest durable rate record, which a current rate table has.
    `is_outdated` says that another gateway has been in use since, whose grants are unknown.
    """

    free_second: int
    lease_end: int
    sensor_count: int
    rate_revision: Revision
    is_outdated: bool = False
