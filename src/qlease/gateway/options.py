"""How one gateway is configured, and the limits that it enforces."""

import ssl
from dataclasses import dataclass

from qlease.runtime.rpc.client import AsyncRequestClient

MIB = 1 << 20


@dataclass(frozen=True, kw_only=True)
class GatewayLimits:
    """The limits of one gateway. docs/reference/limits.md lists them."""

    max_submission_bytes: int = 80 * MIB
    max_body_bytes: int = 64 * 1024
    max_buffered_bytes: int = 1536 * MIB
    max_buffered_bytes_per_user: int = 384 * MIB
    requests_per_second: float = 5_000.0
    request_burst: int = 10_000
    max_connections: int = 16_384
    max_open_streams: int = 8192
    max_open_streams_per_user: int = 2048
    max_pending_compilations: int = 2048
    max_pending_compilations_per_user: int = 512
    max_predicted_compile_wait_s: float = 20.0
    compile_queue_timeout_s: float = 60.0
    compile_timeout_s: float = 120.0
    compile_slice_s: float = 0.1
    max_background_compilations: int = 4
    compiler_memory_bytes: int = 4096 * MIB
    idle_timeout_s: float = 60.0
    read_timeout_s: float = 60.0
    write_timeout_s: float = 60.0
    backend_timeout_s: float = 10.0
    follow_timeout_s: float = 60.0
    max_wait_s: float = 60.0
    token_refresh_s: float = 1.0


@dataclass(frozen=True, kw_only=True)
class GatewayOptions:
    """`urls` are the public addresses of every gateway of the cluster; clients fail over between them."""

    node_name: str
    host: str = "127.0.0.1"
    port: int
    ssl_context: ssl.SSLContext | None = None
    compiler_process_count: int = 1
    urls: tuple[str, ...] = ()
    # A client whose requests every node passes to its probe service.
    probe_client: AsyncRequestClient | None = None
    limits: GatewayLimits = GatewayLimits()
