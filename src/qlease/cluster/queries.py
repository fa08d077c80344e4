"""Blocking requests to a cluster's nodes, for commands and tests."""

import asyncio
import http.client
import threading
from collections.abc import Mapping
from concurrent.futures import Future
from typing import Any, Final, TypeVar

import uvloop

from qlease.cluster.config import AddressBook, ClusterConfig
from qlease.cluster.credentials import load_client_context, load_credentials
from qlease.cluster.directory import ClusterDirectory
from qlease.model.errors import QleaseError
from qlease.transport.runner import open_client

Value = TypeVar("Value")

MAX_CONCURRENT_QUERIES: Final = 256


def query_nodes(
    directory: ClusterDirectory,
    requests: Mapping[str, object],
    response_type: type[Value],
    timeout_s: float,
    name_prefix: str = "client-",
) -> dict[str, Value]:
    """Send each node its request, concurrently. Nodes that fail or do not answer in `timeout_s` are omitted."""
    addresses = AddressBook(directory.cluster_file)
    credentials = load_credentials(directory, addresses.config.use_tls)
    responses: dict[str, Value] = {}

    async def query_batch(names: list[str]) -> None:
        async with open_client(credentials, addresses.resolve_address, name_prefix) as client:
            calls = (client.call([name], requests[name], response_type, timeout_s) for name in names)
            for name, result in zip(names, await asyncio.gather(*calls, return_exceptions=True), strict=True):
                if not isinstance(result, BaseException):
                    responses[name] = result
                elif not isinstance(result, QleaseError):
                    raise result

    def query_batches() -> None:
        names = list(requests)
        try:
            for start in range(0, len(names), MAX_CONCURRENT_QUERIES):
                uvloop.run(query_batch(names[start : start + MAX_CONCURRENT_QUERIES]))
        except BaseException as error:
            finished.set_exception(error)
        else:
            finished.set_result(None)

    # The caller's thread may already run an event loop, as in a notebook. A daemon thread does not delay Ctrl-C.
    finished: Future[Any] = Future()
    threading.Thread(target=query_batches, daemon=True).start()
    finished.result()
    return responses


def is_gateway_ready(directory: ClusterDirectory, config: ClusterConfig, name: str, timeout_s: float = 2.0) -> bool:
    host, port = config.addresses[name].host, config.addresses[name].http_port
    connection = (
        http.client.HTTPSConnection(host, port, timeout=timeout_s, context=load_client_context(directory))
        if config.use_tls
        else http.client.HTTPConnection(host, port, timeout=timeout_s)
    )
    try:
        connection.request("GET", "/readyz")
        return connection.getresponse().status == http.client.OK
    except (OSError, http.client.HTTPException):
        return False
    finally:
        connection.close()
