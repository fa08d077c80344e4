"""Creates and loads the cluster secret and the admin token, and loads the TLS contexts."""

import secrets
import ssl
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Final

from qlease.cluster.directory import ClusterDirectory, create_directory, stage_file, write_file_atomically
from qlease.model.errors import InvalidInputError
from qlease.protocol.tokens import generate_token, hash_token
from qlease.runtime.network.peers import NodeCredentials

SECRET_BYTES: Final = 32
# The key exchange between nodes uses the certificates' curve. Where the system's default is P-384, a handshake
# otherwise takes five times the CPU time; see journal/connections.md.
KEY_EXCHANGE_CURVE: Final = "prime256v1"


def create_cluster_secret(directory: ClusterDirectory) -> None:
    create_directory(directory.credentials)
    write_file_atomically(directory.secret_file, f"{secrets.token_hex(SECRET_BYTES)}\n".encode(), 0o600)


def create_secrets(directory: ClusterDirectory) -> bytes:
    """Write a new cluster secret and admin token. Return the token's hash."""
    create_cluster_secret(directory)
    token = generate_token()
    with stage_admin_token(directory, token):
        return hash_token(token)


def stage_admin_token(directory: ClusterDirectory, token: str) -> AbstractContextManager[Path]:
    return stage_file(directory.admin_token_file, f"{token}\n".encode(), 0o600)


def load_credentials(directory: ClusterDirectory, use_tls: bool) -> NodeCredentials:
    secret = directory.secret_file.read_bytes().strip()
    if len(secret) < SECRET_BYTES:
        raise InvalidInputError(f"{directory.secret_file} is shorter than {SECRET_BYTES} bytes")
    if not use_tls:
        return NodeCredentials(secret)
    server_context = load_server_context(directory.node_key_file)
    server_context.minimum_version = ssl.TLSVersion.TLSv1_3
    server_context.num_tickets = 0
    client_context = load_client_context(directory)
    for context in (server_context, client_context):
        context.set_ecdh_curve(KEY_EXCHANGE_CURVE)
    return NodeCredentials(secret, server_context, client_context)


def load_server_context(key_file: Path) -> ssl.SSLContext:
    """Return a context that presents the key and certificate chain in `key_file`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(key_file)
    return context


def load_client_context(directory: ClusterDirectory) -> ssl.SSLContext:
    """Return a context that trusts only the cluster's certificate authority."""
    return ssl.create_default_context(cafile=directory.ca_certificate_file)
