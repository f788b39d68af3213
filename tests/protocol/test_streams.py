import hashlib

from rokstad.protocol.streams import compute_stream_id, is_legacy_stream


def test_stream_id_is_the_digest_of_the_specified_bytes():
    message = bytes.fromhex("0000000000000001 ffffffffffffffff 00000003 fffffffffffffffc 05")
    digest = int.from_bytes(hashlib.blake2s(message, digest_size=8).digest())
    stream_id = compute_stream_id(1, 2**64 - 1, 3, -4, 5)
    assert stream_id == 2**62 + digest // 4
    assert not is_legacy_stream(stream_id)
    assert is_legacy_stream(4095)
