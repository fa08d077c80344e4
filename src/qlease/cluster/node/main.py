"""The entry point of a node process: `python -m qlease.cluster.node NAME DATA_DIRECTORY [HOST]`.

Each role imports its packages when it starts, so a worker never loads what a gateway needs.
"""

import asyncio
import contextlib
import dataclasses
import gc
import logging
import math
import os
import signal
import sys
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from functools import partial
from pathlib import Path
from typing import Any, Final

import uvloop

from qlease.cluster.checked_records import load_replica_superblock
from qlease.cluster.config import AddressBook, ClusterConfig, list_peers, list_replica_groups
from qlease.cluster.credentials import load_credentials, load_server_context
from qlease.cluster.diagnostics.probe import ProbeService, RestartRequestedError
from qlease.cluster.directory import ClusterDirectory, create_directory
from qlease.cluster.group_markers import (
    is_group_marked,
    mark_group_after_first_write,
)
from qlease.cluster.identity import IdentityChecker
from qlease.cluster.layout_seal import check_seal
from qlease.cluster.node import priorities
from qlease.cluster.node.garbage import collect_garbage_when_idle
from qlease.cluster.node.host_epochs import HostEpochs
from qlease.cluster.node.map_cache import attach_map_cache
from qlease.cluster.node.process_events import record_process_start
from qlease.cluster.node.trace_file import TraceWriter
from qlease.cluster.node.waiting import WaitingNode
from qlease.cluster.options import count_usable_cores
from qlease.cluster.voter_records import has_voted_before, open_voter_record
from qlease.migrations.cluster.log_comparison import StoredPositions, Verdict, summarize_log
from qlease.migrations.cluster.log_verification import LogVerifier
from qlease.model.errors import InvalidInputError
from qlease.protocol.cluster_map import ClusterMap
from qlease.protocol.layout import DEVICE_ROLES, Layout, get_node_index, get_role
from qlease.protocol.layout_history import compute_fingerprints
from qlease.protocol.node import Environment
from qlease.protocol.quorum import is_majority
from qlease.protocol.versions import check_protocol_version
from qlease.runtime.logs import configure_logging
from qlease.runtime.map_follower import MapFollower
from qlease.runtime.network.peers import NodeCredentials, PeerNetwork
from qlease.runtime.processes.controls import release_free_memory
from qlease.runtime.router import RoutedNode
from qlease.runtime.rpc.client import AsyncRequestClient, compute_probe_interval_ns
from qlease.runtime.runner import PROBE_PREFIX, SocketRunner, open_client, start_client
from qlease.runtime.worker_host import HostedWorker, WorkerHost
from qlease.storage.encoding import CorruptionError, RestartRequiredError
from qlease.storage.records.table import RecordTable
from qlease.storage.superblock import Status

# The catalog's snapshots are small, and its many small entries take three times their size in memory.
CATALOG_SNAPSHOT_INTERVAL_BYTES: Final = 1 << 20
# Until it has measured its capacity, a local cluster runs this many programs for each core but one; see
# journal/load-shedding.md.
PROGRAMS_PER_CORE: Final = 8
# The same if workers outnumber the cores.
PROGRAMS_PER_CROWDED_CORE: Final = 0.5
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


def build_protocol_node(
    runner: SocketRunner, config: ClusterConfig, directory: ClusterDirectory, cleanup: contextlib.ExitStack
) -> WorkerHost | RoutedNode[Any]:
    role, layout = get_role(runner.name), config.layout
    if priorities.is_latency_critical(config, runner.name):
        priorities.request_low_latency(config)
    if role in (*DEVICE_ROLES, "relay") and not config.use_tls:
        runner.network.create_inbox()
    if role in DEVICE_ROLES:
        return cleanup.enter_context(contextlib.closing(_build_worker_host(runner, layout, directory)))
    if role == "scheduler":
        from qlease.catalog.regional.node import create_scheduler_node

        return create_scheduler_node(runner, layout, has_real_hosts=True)
    if role == "relay":
        from qlease.devices.relay import Relay

        relay = RoutedNode(runner, layout, lambda environment: Relay(environment, layout))
        relay.maps.subscribe(relay.node.apply_map)
        return relay
    has_had_data = _has_had_data(directory, config, runner.name)
    router = _build_replica(runner, config, directory)
    replica = router.node.replica
    replica.recovery.groups, replica.recovery.has_had_data = list_replica_groups(layout), has_had_data
    runner.network.handle_disconnection = router.node.handle_disconnection
    runner.network.report_partial_frame = replica.handle_partial_message
    if config.layout.settings.real_time_priority:
        is_real_time = priorities.has_real_time_leaders(config)
        runner.before_write = priorities.build_priority_updater(lambda: replica.leader == runner.name, is_real_time)
    return router


def _set_coalescing(runner: SocketRunner, duration_ns: int) -> None:
    runner.coalescing_ns = duration_ns


def _build_worker_host(runner: SocketRunner, layout: Layout, directory: ClusterDirectory) -> WorkerHost:
    from qlease.devices.kernel.compilation import compile_kernels
    from qlease.devices.worker import Worker

    compile_kernels()
    trace_writers: list[TraceWriter] = []

    def flush_traces() -> None:
        for writer in trace_writers:
            writer.flush()

    def create_worker(environment: Environment, layout: Layout, cleanup: contextlib.ExitStack) -> HostedWorker:
        if not layout.settings.trace:
            return Worker(environment, layout, None, partial(_set_coalescing, runner))
        create_directory(trace_directory := directory.get_node_directory(environment.name))
        trace_writers.append(writer := cleanup.enter_context(contextlib.closing(TraceWriter(trace_directory))))
        cleanup.callback(trace_writers.remove, writer)
        return Worker(environment, layout, writer.append_record, partial(_set_coalescing, runner))

    if layout.settings.trace:
        runner.before_write = flush_traces
    return WorkerHost(runner, layout, create_worker)


def _build_replica(runner: SocketRunner, config: ClusterConfig, directory: ClusterDirectory) -> RoutedNode[Any]:
    from qlease.storage.disk_storage import DiskStorage
    from qlease.storage.replica_storage import Limits

    layout, is_ledger = config.layout, get_role(runner.name) == "ledger"
    IdentityChecker(directory, config).claim_replica(runner.name)
    storage = DiskStorage(
        directory.get_node_directory(runner.name),
        runner.call_soon_threadsafe,
        voter_record=open_voter_record(directory, config, runner.name),
        limits=Limits() if is_ledger else Limits(snapshot_interval_bytes=CATALOG_SNAPSHOT_INTERVAL_BYTES),
        rebuild_state=partial(_rebuild_shard_state, layout, directory, runner.name) if is_ledger else None,
    )
    if is_ledger:
        from qlease.cluster.node.memory_limit import find_replica_memory_limit
        from qlease.ledger.archive.service import ArchiveDriver, build_thread_executor
        from qlease.ledger.memory import PROCESS_MEMORY
        from qlease.ledger.service import LedgerService
        from qlease.storage.object_store import open_object_store

        def share_memory(cluster_map: ClusterMap) -> None:
            limit_bytes = find_replica_memory_limit(config.with_map(cluster_map), runner.name)
            PROCESS_MEMORY.set_limit(limit_bytes, directory.get_node_directory(runner.name))

        share_memory(config.cluster_map)
        router = RoutedNode(runner, layout, lambda environment: LedgerService(environment, layout, storage))
        router.node.follow_maps(router.maps)
        router.maps.subscribe(share_memory)
        open_store = partial(open_object_store, directory.archive_credentials_file, not config.is_local)
        router.node.archive.driver = ArchiveDriver(open_store, build_thread_executor(runner.call_soon_threadsafe))
        router.node.set_coalescing = partial(_set_coalescing, runner)
        return router

    from qlease.catalog.controllers.failover import CatalogNode
    from qlease.catalog.service import CatalogService

    arguments = (layout, storage, config.admin_token_hash, estimate_running_limit(config))
    return CatalogNode(runner, layout, lambda environment: CatalogService(environment, *arguments, has_real_hosts=True))


def _enable_repair(router: RoutedNode[Any], addresses: AddressBook) -> None:
    """The cluster file has the hosts that `replace-host` has named."""
    from qlease.cluster.deployment.repair import plan_repair

    router.node.map_controller.plan_repair = lambda cluster_map, *reports: plan_repair(
        addresses.config.with_map(cluster_map).cluster_map, *reports
    )


def _rebuild_shard_state(
    layout: Layout, directory: ClusterDirectory, name: str, records: RecordTable
) -> tuple[bytes, int]:
    from qlease.ledger.salvage import get_last_time_ns, rebuild_snapshot_state
    from qlease.storage.file_system import DiskFileSystem
    from qlease.storage.salvage import iterate_kept_commands

    commands = iterate_kept_commands(DiskFileSystem(directory.get_node_directory(name)))
    state = rebuild_snapshot_state(layout, get_node_index(name), records, commands)
    return state, get_last_time_ns(state)


def estimate_running_limit(config: ClusterConfig) -> int | None:
    """Return the programs that the cluster's cores are expected to sustain."""
    if not config.is_local:
        return config.initial_running_limit
    core_count = count_usable_cores()
    per_core = PROGRAMS_PER_CROWDED_CORE if config.layout.worker_count > core_count else PROGRAMS_PER_CORE
    return math.ceil(per_core * max(core_count - 1, 1) * config.layout.testbed.time_scale)


def build_service(
    client: AsyncRequestClient,
    probe_client: AsyncRequestClient,
    addresses: AddressBook,
    maps: MapFollower,
    directory: ClusterDirectory,
) -> Coroutine[Any, Any, None]:
    """Return the main coroutine of a sampler or gateway node."""
    config = addresses.config
    if get_role(client.name) == "sampler":
        from qlease.sampler.service.node import run_sampler

        return run_sampler(config.layout, client, config.sampler_process_count, maps=maps)

    from qlease.gateway.server import GatewayOptions, run_gateway

    http_port = config.addresses[client.name].http_port
    assert http_port is not None
    options = GatewayOptions(
        node_name=client.name,
        host=config.addresses[client.name].listen_host,
        port=http_port,
        ssl_context=load_server_context(directory.gateway_key_file) if config.use_tls else None,
        compiler_process_count=config.compiler_process_count,
        probe_client=probe_client,
    )
    return run_gateway(maps, client, options, addresses.list_urls)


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
        if config.layout.settings.real_time_priority:
            _add_step_hook(runner, priorities.build_core_yielder())
        maps = node.maps
        runner.start(node)
    attach_map_cache(maps, cached_map, addresses, directory)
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
            _enable_repair(probes.router, addresses)
        coroutines.append(_release_memory_periodically())
    if not config.is_local:
        coroutines.append(_close_replaced_connections(addresses, runner.network))
    gc.freeze()
    gc.enable()
    runner.step_meter.skip_step()
    await runner.network.listen(config.addresses[name].listen_host, config.addresses[name].port)
    logger.info("started", extra={"pid": os.getpid()})
    if is_replica and not config.is_local:
        cleanup.callback(asyncio.create_task(record_process_start(data_directory, time.time(), last_entry_at)).cancel)
    cleanup.callback(asyncio.create_task(priorities.lower_session_share(name)).cancel)
    await _run_until_signal([runner.wait_for_failure(), collect_garbage_when_idle(), *coroutines])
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


def _has_had_data(directory: ClusterDirectory, config: ClusterConfig, name: str) -> bool:
    """A group with a majority of replaced hosts is not new either, although its new hosts may lack the markers."""
    group = [name, *list_peers(config.layout, name)]
    is_replaced = is_majority([member for member in group if config.addresses[member].epoch], group)
    is_marked = not config.is_local and is_group_marked(directory, config, name)
    # A map lists an added shard only once it has had a leader.
    is_added = get_role(name) == "ledger" and get_node_index(name) in config.list_added_shards()
    return is_replaced or is_added or is_marked or has_voted_before(directory, config, name)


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
