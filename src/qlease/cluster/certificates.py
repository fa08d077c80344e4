"""Generates a cluster's certificate authority and the certificates of its nodes and gateways."""

import datetime
import ipaddress
from collections.abc import Iterable, Set
from pathlib import Path
from typing import Final

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from qlease.cluster.directory import ClusterDirectory, write_file_atomically
from qlease.runtime.network.tls import TLS_SERVER_NAME

# Hosts' clocks are not synchronized, and one without a real-time clock boots in 1970.
VALID_FROM: Final = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
VALIDITY: Final = datetime.timedelta(days=3650)
AUTHORITY_NAME: Final = "qlease cluster authority"
GATEWAY_NAME: Final = "qlease gateway"

PrivateKey = ec.EllipticCurvePrivateKey


def issue_certificates(directory: ClusterDirectory, gateway_hosts: Iterable[str]) -> None:
    """Write the certificates that do not exist yet. A new authority is appended to the trusted ones."""
    if not directory.node_key_file.exists():
        _issue_certificate(directory.node_key_file, _load_authority_key(directory), "qlease node", [TLS_SERVER_NAME])
    if not directory.gateway_key_file.exists():
        _issue_gateway_certificate(directory, gateway_hosts)


def update_gateway_certificate(directory: ClusterDirectory, known_hosts: Set[str], new_hosts: Set[str]) -> bool:
    """Reissue the gateways' certificate for `new_hosts`. Return False if it is the admin's own.

    One that qlease has issued names only `known_hosts` and `new_hosts`.
    """
    try:
        certificate = x509.load_pem_x509_certificates(directory.gateway_key_file.read_bytes())[0]
        key = _load_authority_key(directory)
        certificate.verify_directly_issued_by(_build_authority(key).sign(key, hashes.SHA256()))
        names = set(certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value)
    except FileNotFoundError:
        pass
    except (ValueError, TypeError, InvalidSignature, x509.ExtensionNotFound):
        return False
    else:
        if certificate.subject != _build_name(GATEWAY_NAME) or names - set(map(_encode_host, known_hosts | new_hosts)):
            return False
        if names == set(map(_encode_host, new_hosts)):
            return True
    _issue_gateway_certificate(directory, new_hosts)
    return True


def _issue_gateway_certificate(directory: ClusterDirectory, hosts: Iterable[str]) -> None:
    _issue_certificate(directory.gateway_key_file, _load_authority_key(directory), GATEWAY_NAME, sorted(set(hosts)))


def _load_authority_key(directory: ClusterDirectory) -> PrivateKey:
    """Return the authority's key, after creating the authority if there is none."""
    if not directory.ca_key_file.exists():
        key, path = ec.generate_private_key(ec.SECP256R1()), directory.ca_certificate_file
        trusted = path.read_bytes().rstrip() + b"\n" if path.exists() else b""
        write_file_atomically(path, trusted + _sign_certificate(_build_authority(key), key))
        write_file_atomically(directory.ca_key_file, _encode_key(key), 0o600)
    authority_key = serialization.load_pem_private_key(directory.ca_key_file.read_bytes(), password=None)
    assert isinstance(authority_key, PrivateKey)
    return authority_key


def _build_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _build_authority(key: PrivateKey) -> x509.CertificateBuilder:
    usage = x509.KeyUsage(
        digital_signature=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=True,
        crl_sign=True,
        encipher_only=False,
        decipher_only=False,
    )
    builder = _build_certificate(AUTHORITY_NAME, key).add_extension(usage, critical=True)
    return builder.add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)


def _issue_certificate(path: Path, authority_key: PrivateKey, common_name: str, hosts: list[str]) -> None:
    key = ec.generate_private_key(ec.SECP256R1())
    builder = (
        _build_certificate(common_name, key)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.SubjectAlternativeName(map(_encode_host, hosts)), critical=False)
        .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()), critical=False)
    )
    write_file_atomically(path, _encode_key(key) + _sign_certificate(builder, authority_key), 0o600)


def _build_certificate(common_name: str, key: PrivateKey) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(_build_name(common_name))
        .issuer_name(_build_name(AUTHORITY_NAME))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(VALID_FROM)
        .not_valid_after(datetime.datetime.now(datetime.UTC) + VALIDITY)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _sign_certificate(builder: x509.CertificateBuilder, authority_key: PrivateKey) -> bytes:
    return builder.sign(authority_key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)


def _encode_key(key: PrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def _encode_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
