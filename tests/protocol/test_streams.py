import hashlib

from rokstad.protocol.streams import compute_stream_id


def test_stream_id_is_the_digest_of_the_specified_bytes():
    message = bytes.fromhex("00000001 00000003 fffffffffffffffc 05")
    digest = int.from_bytes(hashlib.blake2s(message, digest_size=4).digest())
    assert compute_stream_id(1, 3, -4, 5) == digest
