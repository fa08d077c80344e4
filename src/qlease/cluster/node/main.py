"""The entry point of a node process: `python -m qlease.cluster.node NAME DATA_DIRECTORY [HOST]`."""

import asyncio
import contextlib
import dataclasses
import gc
import logging
import os
import signal
import sys
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from pathlib import Path
from typing import Any, Final

import uvloop

from qlease.cluster.checked_records import load_replica_superblock
from qlease.cluster.config import AddressBook, list_peers
from qlease.cluster.credentials import load_credentials
from qlease.cluster.diagnostics.probe import ProbeService, RestartRequestedError
from qlease.cluster.directory import ClusterDirectory, create_directory
from qlease.cluster.group_markers import (
    mark_group_after_first_write,
)
from qlease.cluster.identity import IdentityChecker
from qlease.cluster.layout_seal import check_seal
from qlease.cluster.node import priorities
from qlease.cluster.node.garbage import collect_garbage_when_idle
from qlease.cluster.node.host_epochs import HostEpochs
from qlease.cluster.node.map_cache import MapCache
from qlease.cluster.node.process_events import record_process_start
from qlease.cluster.node.roles import (
    build_protocol_node,
    build_service,
    enable_repair,
)
from qlease.cluster.node.standby_connections import keep_standby_connections
from qlease.cluster.node.waiting import WaitingNode
from qlease.migrations.cluster.log_comparison import StoredPositions, Verdict, summarize_log
from qlease.migrations.cluster.log_verification import LogVerifier
from qlease.model.errors import InvalidInputError
from qlease.protocol.layout import get_role
from qlease.protocol.layout_history import compute_fingerprints
from qlease.protocol.versions import check_protocol_version
from qlease.runtime.logs import configure_logging
from qlease.runtime.map_follower import MapFollower
from qlease.runtime.network.peers import NodeCredentials, PeerNetwork
from qlease.runtime.processes.controls import release_free_memory
from qlease.runtime.router import RoutedNode
from qlease.runtime.rpc.client import AsyncRequestClient, compute_probe_interval_ns
from qlease.runtime.runner import PROBE_PREFIX, SocketRunner, open_client, start_client
from qlease.runtime.worker_host import WorkerHost
from qlease.storage.encoding import CorruptionError, RestartRequiredError
from qlease.storage.superblock import Status

# A replica's storage thread gets the interpreter lock within this time.
THREAD_SWITCH_INTERVAL_S: Final = 0.001
MEMORY_RELEASE_INTERVAL_S: Final = 20.0
ADDRESS_POLL_INTERVAL_S: Final = 0.25
# Less than the time after which the supervisor kills a node.
DRAIN_TIMEOUT_S: Final = 2.0
DRAIN_POLL_INTERVAL_S: Final = 0.01
# A replica has found damage, and its next start rebuilds it. The supervisor restarts it even with `--no-restart`.
REBUILD_EXIT_STATUS: Final = os.EX_TEMPFAIL
# The same for a restart that an operator's command has requested, which is not counted as a crash.
RESTART_EXIT_STATUS: Final = os.EX_PROTOCOL

logger = logging.getLogger("qlease.cluster.node")


async def serve_node(
    name: str,
    directory: ClusterDirectory,
    cleanup: contextlib.ExitStack,
    create_runner: Callable[..., SocketRunner],
    host: str | None,
) -> None:
    """Run the node until SIGTERM or SIGINT, or raise the exception that stopped it."""
    addresses = AddressBook(directory.cluster_file)
    check_protocol_version(addresses.config.layout.protocol_version)
    cached_map, config = addresses.config.cluster_map, addresses.config.with_layout_of(name)
    if host not in (None, config.addresses[name].host):
        raise InvalidInputError(f"{name} has moved to {config.addresses[name].host}; stop the replaced host {host}")
    check_seal(config, directory.cluster_file.resolve(), directory)
    credentials = load_credentials(directory, config.use_tls)
    credentials = dataclasses.replace(credentials, layout_fingerprints=compute_fingerprints(config.layout))
    data_directory = directory.get_node_directory(name)
    create_directory(data_directory)
    epochs = HostEpochs(addresses, name, directory)
    if is_replica := get_role(name) in ("ledger", "catalog"):
        await _wait_until_verified(name, addresses, credentials, directory)
    runner = create_runner(name, credentials, addresses.resolve_address)
    runner.network.get_epoch = epochs.get_epoch
    runner.network.list_shared_epochs = epochs.list_shared_epochs
    runner.network.adopt_epochs = epochs.adopt_epochs
    probes = ProbeService(runner, credentials, addresses.resolve_address, data_directory)
    runner.handle_probe = probes.handle_message
    coroutines: list[Coroutine[Any, Any, None]] = []
    if get_role(name) in ("gateway", "sampler"):
        client_count = len(config.layout.list_gateways()) + len(config.layout.list_samplers())
        probe_interval_ns = compute_probe_interval_ns(config.layout.settings.election_timeout_ms, client_count)
        client = AsyncRequestClient(runner, runner.wake, probe_interval_ns, tries_first_replica=True)
        maps = MapFollower(runner, config.layout)
        maps.intercept_messages(client)
        runner.start(client)
        probe_runner, probe_client = start_client(credentials, addresses.resolve_address, PROBE_PREFIX)
        cleanup.callback(probe_runner.close)
        coroutines.append(build_service(client, probe_client, addresses, maps, directory))
        if get_role(name) == "gateway":
            coroutines.append(runner.step_meter.run_ticker())
    else:
        probes.router = node = build_protocol_node(runner, config, directory, cleanup)
        if priorities.may_raise_priority(config):
            _add_step_hook(runner, priorities.build_core_yielder())
        maps = node.maps
        if get_role(name) == "scheduler":
            from qlease.catalog.controllers.map_changes import can_load_policy

            maps.has_policy = can_load_policy
        runner.start(node)
    map_cache = MapCache(maps, cached_map, addresses, directory, lambda: runner.fail(RestartRequestedError()))
    coroutines.append(map_cache.keep_file())
    probes.maps = maps
    if is_replica:
        assert isinstance(probes.router, RoutedNode)
        storage = probes.router.node.storage
        probes.summarize_log = lambda indices: summarize_log(
            storage.log, Verdict("verified", history_id=storage.superblock.history_id), indices
        )
        last_entry_at = storage.get_intact_log_time()
        if not config.is_local:
            cleanup.callback(asyncio.create_task(mark_group_after_first_write(directory, config, name)).cancel)
        if not config.is_local and get_role(name) == "catalog":
            enable_repair(probes.router, addresses)
        coroutines.append(_release_memory_periodically())
    if not config.is_local:
        coroutines.append(_close_replaced_connections(addresses, runner.network))
        coroutines.append(keep_standby_connections(runner.network, name, lambda: maps.current.layout))
    gc.freeze()
    gc.enable()
    runner.step_meter.skip_step()
    await runner.network.listen(config.addresses[name].listen_host, config.addresses[name].port)
    logger.info("started", extra={"pid": os.getpid()})
    if is_replica and not config.is_local:
        recording = record_process_start(
            data_directory, time.time(), last_entry_at, lambda: storage.superblock.status == Status.RESTORED
        )
        cleanup.callback(asyncio.create_task(recording).cancel)
    cleanup.callback(asyncio.create_task(priorities.lower_session_share(name)).cancel)
    collection = collect_garbage_when_idle(has_placements=get_role(name) in ("catalog", "scheduler"))
    await _run_until_signal([runner.wait_for_failure(), collection, *coroutines])
    if is_replica:
        storage.prepare_exit()
    if isinstance(probes.router, WorkerHost):
        await _drain_workers(runner, probes.router)


async def _drain_workers(runner: SocketRunner, host: WorkerHost) -> None:
    """Stop the runs, and wait until their pairs are final. The relays' copies do not outlive a stopped cluster."""
    workers = host.list_workers()
    for worker in workers:
        worker.begin_shutdown()
    runner.wake()
    deadline = time.monotonic() + DRAIN_TIMEOUT_S
    while not all(worker.is_drained() for worker in workers) and time.monotonic() < deadline:
        await asyncio.sleep(DRAIN_POLL_INTERVAL_S)


@contextlib.asynccontextmanager
async def _run_waiting_node(
    name: str, addresses: AddressBook, credentials: NodeCredentials, data_directory: Path
) -> AsyncIterator[tuple[WaitingNode, ProbeService]]:
    """Listen at the address of replica `name`, and answer only probes and status requests."""
    with contextlib.closing(SocketRunner(name, credentials, addresses.resolve_address)) as runner:
        probes = ProbeService(runner, credentials, addresses.resolve_address, data_directory)
        runner.network.get_epoch = addresses.build_epoch_getter(name)
        runner.handle_probe = probes.handle_message
        runner.start(node := WaitingNode(runner))
        address = addresses.config.addresses[name]
        await runner.network.listen(address.listen_host, address.port)
        yield node, probes


async def _wait_until_verified(
    name: str, addresses: AddressBook, credentials: NodeCredentials, directory: ClusterDirectory
) -> None:
    """Keep replica `name` out of its group while it has data without a superblock, and no peer shows whose that is."""
    data_directory, layout = directory.get_node_directory(name), addresses.config.with_layout_of(name).layout
    (checker := IdentityChecker(directory, addresses.config)).check_replica(name)
    if not checker.needs_verdict(name) or load_replica_superblock(data_directory).status == Status.RESTORED:
        return
    log = StoredPositions(data_directory)
    async with (
        _run_waiting_node(name, addresses, credentials, data_directory) as (node, probes),
        open_client(credentials, addresses.resolve_address, PROBE_PREFIX) as client,
    ):
        verifier = LogVerifier(checker, name, data_directory, list_peers(layout, name), log, node.report_wait)
        probes.summarize_log = verifier.build_summary
        await verifier.wait_for_verdict(client)


def _add_step_hook(runner: SocketRunner, hook: Callable[[], None]) -> None:
    def run_hooks() -> None:
        for item in hooks:
            item()

    hooks = [*filter(None, (runner.before_write, hook))]
    runner.before_write = run_hooks if len(hooks) > 1 else hook


async def _close_replaced_connections(addresses: AddressBook, network: PeerNetwork) -> None:
    """A replaced host that still runs would otherwise keep sending under its nodes' names."""
    checked_config = None
    while True:
        addresses.reload_addresses()
        if addresses.config is not checked_config:
            checked_config = addresses.config
            network.close_replaced_connections()
        await asyncio.sleep(ADDRESS_POLL_INTERVAL_S)


async def _release_memory_periodically() -> None:
    """Keep a replica's resident size from staying at its highest value; see journal/record-store-scale.md."""
    while True:
        await asyncio.sleep(MEMORY_RELEASE_INTERVAL_S)
        release_free_memory()


async def _run_until_signal(coroutines: list[Coroutine[Any, Any, None]]) -> None:
    stop_requested = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_requested.set)
    tasks = [asyncio.create_task(coroutine) for coroutine in (*coroutines, stop_requested.wait())]
    await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    for task in tasks:
        task.cancel()
    for task in tasks:
        with contextlib.suppress(asyncio.CancelledError):
            await task


def run_node(
    name: str,
    directory: ClusterDirectory,
    create_runner: Callable[..., SocketRunner] = SocketRunner,
    host: str | None = None,
) -> int:
    """Configure this process, run the node and return the exit status. In a deployment, `host` is this machine."""
    gc.disable()
    sys.setswitchinterval(THREAD_SWITCH_INTERVAL_S)
    configure_logging(name)
    os.nice(priorities.NICENESS_BY_ROLE[get_role(name)])
    with contextlib.suppress(OSError):
        Path("/proc/self/comm").write_text(name[:15])
    try:
        with contextlib.ExitStack() as cleanup:
            uvloop.new_event_loop().run_until_complete(serve_node(name, directory, cleanup, create_runner, host))
    except (RestartRequestedError, RestartRequiredError):
        logger.info("stopped for a restart")
        return RESTART_EXIT_STATUS
    except Exception as error:
        logger.exception("node failed")
        return REBUILD_EXIT_STATUS if isinstance(error, CorruptionError) else 1
    logger.info("stopped")
    return 0
