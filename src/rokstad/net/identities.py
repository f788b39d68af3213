"""What a node does with its own identity, which is a PEM private key and certificate."""

from collections.abc import Sequence
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

AUTHORITY_LIFETIME = timedelta(days=20 * 365)


# `status` reports a certificate that expires within this time.
EXPIRY_WARNING = timedelta(days=90)


def build_revocation_list(identity: bytes, serial_numbers: Sequence[str]) -> bytes:
    """Return a DER revocation list of hexadecimal `serial_numbers`, signed by `identity`."""
    now = datetime.now(UTC)
    builder = (
        x509.CertificateRevocationListBuilder()
        .issuer_name(x509.load_pem_x509_certificate(identity).subject)
        .last_update(now)
        .next_update(now + AUTHORITY_LIFETIME)
    )
    for serial_number in serial_numbers:
        entry = x509.RevokedCertificateBuilder().serial_number(int(serial_number, 16))
        builder = builder.add_revoked_certificate(entry.revocation_date(now).build())
    revocation_list = builder.sign(load_private_key(identity), hashes.SHA256())
    return revocation_list.public_bytes(serialization.Encoding.DER)


def get_expiry_time(identity: bytes) -> datetime:
    return x509.load_pem_x509_certificate(identity).not_valid_after_utc


def load_private_key(identity: bytes) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(identity, password=None)
    assert isinstance(key, ec.EllipticCurvePrivateKey)
    return key
