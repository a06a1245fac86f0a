"""A deployment's certificate authority and the certificates of its servers, as PEM bytes."""

import ipaddress
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

AUTHORITY_LIFETIME = timedelta(days=20 * 365)
CERTIFICATE_LIFETIME = timedelta(days=2 * 365)
CLOCK_SKEW = timedelta(days=1)


def create_key() -> bytes:
    return ec.generate_private_key(ec.SECP256R1()).private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def create_authority_certificate(authority_key: bytes) -> bytes:
    builder = (
        create_certificate_builder("authority", authority_key, AUTHORITY_LIFETIME)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(create_key_usage(is_authority=True), critical=True)
    )
    return sign_certificate(builder, authority_key)


def create_node_certificate(
    name: str,
    host: str,
    key: bytes,
    authority_key: bytes,
    lifetime: timedelta = CERTIFICATE_LIFETIME,
) -> bytes:
    """Coordinators and etcd members are servers, and also clients of etcd."""
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    builder = (
        create_certificate_builder(name, key, lifetime)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(create_key_usage(is_authority=False), critical=True)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(x509.SubjectAlternativeName([parse_host(host)]), critical=False)
    )
    return sign_certificate(builder, authority_key)


def get_expiry(certificate: bytes) -> datetime:
    return x509.load_pem_x509_certificate(certificate).not_valid_after_utc


def create_certificate_builder(
    name: str, key: bytes, lifetime: timedelta
) -> x509.CertificateBuilder:
    public_key = load_key(key).public_key()
    now = datetime.now(UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(create_name(name))
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - CLOCK_SKEW)
        .not_valid_after(now + lifetime)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )


def sign_certificate(builder: x509.CertificateBuilder, authority_key: bytes) -> bytes:
    key = load_key(authority_key)
    identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(key.public_key())
    builder = builder.issuer_name(create_name("authority")).add_extension(identifier, False)
    return builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)


def load_key(key: bytes) -> ec.EllipticCurvePrivateKey:
    loaded = serialization.load_pem_private_key(key, password=None)
    assert isinstance(loaded, ec.EllipticCurvePrivateKey)
    return loaded


def create_name(name: str) -> x509.Name:
    # etcd's HTTP gateway can reject a client certificate that has a common name.
    return x509.Name([x509.NameAttribute(NameOID.ORGANIZATION_NAME, f"fewround {name}")])


def create_key_usage(is_authority: bool) -> x509.KeyUsage:
    return x509.KeyUsage(
        digital_signature=not is_authority,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )


def parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
