"""X.509 authorities and identities on P-256. An identity is a PEM private key and certificate."""

import ipaddress
import secrets
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from rokstad.net.identities import AUTHORITY_LIFETIME, load_private_key

_AUTHORITY_PREFIX = "Rokstad"
# A certificate is valid from this long before it is issued.
_CLOCK_TOLERANCE = timedelta(days=30)
# With the tolerance, it stays within the 825 days that Apple's browsers accept.
_IDENTITY_LIFETIME = timedelta(days=790)


def create_authority(purpose: str) -> bytes:
    """Return the identity of a new authority. Its name is unique, so that two can be trusted."""
    key = ec.generate_private_key(ec.SECP256R1())
    name = _build_name(f"{_AUTHORITY_PREFIX} {purpose} {secrets.token_hex(4)}")
    builder = _begin_certificate(name, key, is_authority=True).issuer_name(name)
    return _encode_identity(key, builder.sign(key, hashes.SHA256()))


def issue_identity(
    authority: bytes, name: str, hosts: Sequence[str] = (), expiry_time: datetime | None = None
) -> bytes:
    """Return a new client identity, which with `hosts` is also valid for a server."""
    authority_key = load_private_key(authority)
    key = ec.generate_private_key(ec.SECP256R1())
    identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key())
    builder = (
        _begin_certificate(_build_name(name), key, is_authority=False, expiry_time=expiry_time)
        .issuer_name(x509.load_pem_x509_certificate(authority).subject)
        .add_extension(identifier, critical=False)
    )
    usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
    if hosts:
        usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
        names = x509.SubjectAlternativeName(map(_build_host_name, dict.fromkeys(hosts)))
        builder = builder.add_extension(names, critical=False)
    builder = builder.add_extension(x509.ExtendedKeyUsage(usages), critical=False)
    return _encode_identity(key, builder.sign(authority_key, hashes.SHA256()))


def constrain_authority(
    authority: bytes, hosts: Sequence[str], excluded_hosts: Sequence[str] = ()
) -> bytes:
    """Return a certificate of the authority's key that is valid only for servers at `hosts`.

    As RFC 5280 section 4.2.1.10 specifies, a host name includes its subdomains.
    """
    key, name = load_private_key(authority), x509.load_pem_x509_certificate(authority).subject
    constraints = x509.NameConstraints(
        _build_subtrees(hosts), _build_subtrees(excluded_hosts) or None
    )
    builder = (
        _begin_certificate(name, key, is_authority=True)
        .issuer_name(name)
        .add_extension(constraints, critical=True)
        .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=False)
    )
    return builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)


def extract_certificate(identity: bytes) -> bytes:
    """Return an identity without its private key."""
    return x509.load_pem_x509_certificate(identity).public_bytes(serialization.Encoding.PEM)


def get_serial_number(identity: bytes) -> str:
    """Return the serial number in hexadecimal."""
    return f"{x509.load_pem_x509_certificate(identity).serial_number:x}"


def has_unconstrained_authority(bundle: bytes) -> bool:
    """Return whether a PEM bundle lets an authority of a cluster sign for any host."""
    return any(
        certificate.subject.rfc4514_string().startswith(f"CN={_AUTHORITY_PREFIX}")
        and all(each.oid != x509.NameConstraints.oid for each in certificate.extensions)
        for certificate in x509.load_pem_x509_certificates(bundle)
    )


def _build_subtrees(hosts: Sequence[str]) -> list[x509.GeneralName]:
    return [
        x509.IPAddress(ipaddress.ip_network(name.value))
        if isinstance(name, x509.IPAddress)
        else name
        for name in map(_build_host_name, dict.fromkeys(hosts))
    ]


def _build_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _build_host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _begin_certificate(
    subject: x509.Name,
    key: ec.EllipticCurvePrivateKey,
    *,
    is_authority: bool,
    expiry_time: datetime | None = None,
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    lifetime = AUTHORITY_LIFETIME if is_authority else _IDENTITY_LIFETIME
    usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    constraints = x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _CLOCK_TOLERANCE)
        .not_valid_after(expiry_time or now + lifetime)
        .add_extension(constraints, critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _encode_identity(key: ec.EllipticCurvePrivateKey, certificate: x509.Certificate) -> bytes:
    encoding = serialization.Encoding.PEM
    private_key = key.private_bytes(
        encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    return private_key + certificate.public_bytes(encoding)
