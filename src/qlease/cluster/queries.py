"""Blocking requests to a cluster's nodes, for commands and tests."""

import asyncio
import http.client
import json
import threading
from collections.abc import Coroutine, Mapping, Sequence
from concurrent.futures import Future
from typing import Any, Final, TypeVar

import uvloop

from qlease.cluster.config import AddressBook, ClusterConfig
from qlease.cluster.credentials import load_client_context, load_credentials
from qlease.cluster.directory import ClusterDirectory
from qlease.model.errors import QleaseError
from qlease.runtime.runner import open_client

Value = TypeVar("Value")

# Each query holds two file descriptors, and a process usually may have 1,024.
MAX_CONCURRENT_QUERIES: Final = 256


def query_nodes(
    directory: ClusterDirectory,
    requests: Mapping[str, object],
    response_type: type[Value],
    timeout_s: float,
    name_prefix: str = "client-",
    concurrency: int = MAX_CONCURRENT_QUERIES,
    errors: dict[str, QleaseError] | None = None,
) -> dict[str, Value]:
    """Send each node its request, `concurrency` at a time. Nodes that fail or exceed `timeout_s` go to `errors`."""
    addresses = AddressBook(directory.cluster_file)
    credentials = load_credentials(directory, addresses.config.use_tls)
    responses: dict[str, Value] = {}
    pending_names = iter(requests)

    async def query_pending_nodes() -> None:
        for name in pending_names:
            async with open_client(credentials, addresses.resolve_address, name_prefix) as client:
                try:
                    responses[name] = await client.call([name], requests[name], response_type, timeout_s)
                except QleaseError as error:
                    if errors is not None:
                        errors[name] = error

    async def query_all_nodes() -> None:
        task_count = min(concurrency, MAX_CONCURRENT_QUERIES, len(requests))
        await asyncio.gather(*(query_pending_nodes() for _ in range(task_count)))

    run_coroutine(query_all_nodes())
    return {name: responses[name] for name in requests if name in responses}


def query_leader(
    directory: ClusterDirectory, group: Sequence[str], request: object, response_type: type[Value], timeout_s: float
) -> Value:
    """Return the response of the leader of `group`, or raise the `QleaseError` of the request."""
    addresses = AddressBook(directory.cluster_file)
    credentials = load_credentials(directory, addresses.config.use_tls)
    responses: list[Value] = []

    async def call_group() -> None:
        async with open_client(credentials, addresses.resolve_address) as client:
            responses.append(await client.call(group, request, response_type, timeout_s))

    run_coroutine(call_group())
    return responses[0]


def run_coroutine(coroutine: Coroutine[Any, Any, None]) -> None:
    """The caller's thread may already run an event loop, as in a notebook. A daemon thread does not delay Ctrl-C."""

    def run_loop() -> None:
        try:
            uvloop.run(coroutine)
        except BaseException as error:
            finished.set_exception(error)
        else:
            finished.set_result(None)

    finished: Future[Any] = Future()
    threading.Thread(target=run_loop, daemon=True).start()
    finished.result()


def is_gateway_ready(directory: ClusterDirectory, config: ClusterConfig, name: str, timeout_s: float = 2.0) -> bool:
    host, port = config.addresses[name].host, config.addresses[name].http_port
    connection = http.client.HTTPConnection(host, port, timeout=timeout_s)
    if config.use_tls:
        context = load_client_context(directory)
        # An admin's own certificate names the host that clients use, such as a load balancer. No secret is sent.
        context.check_hostname = False
        connection = http.client.HTTPSConnection(host, port, timeout=timeout_s, context=context)
    try:
        connection.request("GET", "/readyz")
        # A gateway with `outages` answers with 200 too. A low disk must not block the start that lets an admin free it.
        response = connection.getresponse()
        return response.status == 200 and not json.load(response).get("outages")
    except (OSError, http.client.HTTPException, ValueError):
        return False
    finally:
        connection.close()
