"""Builds the node of each role, and imports only that role's packages, so a worker never loads a gateway's."""

import contextlib
import math
from collections.abc import Coroutine
from functools import partial
from typing import Any, Final

from qlease.cluster.config import AddressBook, ClusterConfig, list_peers, list_replica_groups
from qlease.cluster.credentials import load_server_context
from qlease.cluster.directory import ClusterDirectory, create_directory
from qlease.cluster.group_markers import (
    is_group_marked,
)
from qlease.cluster.identity import IdentityChecker, get_cluster_id
from qlease.cluster.node import priorities
from qlease.cluster.node.herald_files import open_herald_log
from qlease.cluster.node.trace_file import TraceWriter
from qlease.cluster.options import count_usable_cores
from qlease.cluster.voter_records import has_voted_before, open_voter_record
from qlease.protocol.cluster_map import ClusterMap
from qlease.protocol.layout import DEVICE_ROLES, Layout, get_node_index, get_role
from qlease.protocol.node import Environment
from qlease.protocol.quorum import is_majority
from qlease.runtime.map_follower import MapFollower
from qlease.runtime.router import RoutedNode
from qlease.runtime.rpc.client import AsyncRequestClient
from qlease.runtime.runner import SocketRunner
from qlease.runtime.worker_host import HostedWorker, WorkerHost
from qlease.storage.records.table import RecordTable

# The catalog's snapshots are small, and its many small entries take three times their size in memory.
CATALOG_SNAPSHOT_INTERVAL_BYTES: Final = 1 << 20
# With regional schedulers, the log can grow by that much in a second.
REGIONAL_SNAPSHOT_INTERVAL_BYTES: Final = 8 << 20
# Until it has measured its capacity, a local cluster runs this many programs for each core but one; see
# journal/load-shedding.md.
PROGRAMS_PER_CORE: Final = 8
# The same if workers outnumber the cores.
PROGRAMS_PER_OVERSUBSCRIBED_CORE: Final = 0.5
# On this many cores or fewer, the running limit does not rise while they are saturated. On more, the larger batches of
# more programs are needed for the peak goodput.
MAX_SATURATION_CORE_COUNT: Final = 6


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
        open_herald_log(relay.node.heralds, runner, directory)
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
    interval_bytes = (
        REGIONAL_SNAPSHOT_INTERVAL_BYTES if layout.has_regional_schedulers else CATALOG_SNAPSHOT_INTERVAL_BYTES
    )
    storage = DiskStorage(
        directory.get_node_directory(runner.name),
        runner.call_soon_threadsafe,
        voter_record=open_voter_record(directory, config, runner.name),
        limits=Limits() if is_ledger else Limits(snapshot_interval_bytes=interval_bytes),
        rebuild_state=partial(_rebuild_shard_state, layout, directory, runner.name) if is_ledger else None,
    )
    if is_ledger:
        from qlease.cluster.location import read_location_time_us, record_location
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
        history = router.node.state.layouts.history
        generation = history.shard_map.generation if history.shard_map else 0
        router.node.replica.recovery.layout_versions = generation, history.last_version
        router.maps.subscribe(share_memory)
        if layout.settings.feed_forward == "ledger":
            open_herald_log(router.node.heralds, runner, directory)
        open_store = partial(open_object_store, directory.archive_credentials_file, not config.is_local)
        executor = build_thread_executor(runner.call_soon_threadsafe)
        driver = ArchiveDriver(open_store, executor, get_cluster_id(config), copied_us=record_location(directory))
        # A deployment's replicas have different directories.
        if config.is_local:
            directory_id = f"{directory.nodes.resolve()}:{directory.nodes.stat().st_ino}"
            driver = driver._replace(directory_id=directory_id, directory_time_us=directory.read_creation_time_us())
        else:
            # A replica that has joined a restored group under release 0.7.0 has no mark of that restore.
            driver = driver._replace(directory_time_us=read_location_time_us(directory))
        router.node.archive.driver = driver
        router.node.set_coalescing = partial(_set_coalescing, runner)
        return router

    from qlease.catalog.controllers.failover import CatalogNode
    from qlease.catalog.service import CatalogService
    from qlease.cluster.node.saturation import SaturationMeter

    arguments = (layout, storage, config.admin_token_hash, estimate_running_limit(config), True)
    has_few_cores = config.is_local and count_usable_cores() <= MAX_SATURATION_CORE_COUNT
    measure_saturation = SaturationMeter().measure_saturation if has_few_cores else lambda: False
    node = CatalogNode(runner, layout, lambda environment: CatalogService(environment, *arguments, measure_saturation))
    node.node.set_coalescing = partial(_set_coalescing, runner)
    # A shard gets the next testbed before a change switches, and its generation afterwards.
    present, target = config.cluster_map.layout, config.cluster_map.target_layout
    node.node.replica.recovery.layout_versions = present.generation, target.testbed_version
    return node


def enable_repair(router: RoutedNode[Any], addresses: AddressBook) -> None:
    """The cluster file has the hosts that `replace-host` has named."""
    from qlease.cluster.deployment.placement import place_layout
    from qlease.cluster.deployment.repair import plan_repair

    router.node.map_controller.plan_repair = lambda cluster_map, *reports: plan_repair(
        addresses.config.with_map(cluster_map).cluster_map, *reports
    )
    router.node.map_controller.place_nodes = lambda cluster_map, layout: place_layout(
        addresses.config.with_map(cluster_map).cluster_map, layout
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
    per_core = PROGRAMS_PER_OVERSUBSCRIBED_CORE if config.layout.worker_count > core_count else PROGRAMS_PER_CORE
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


def _has_had_data(directory: ClusterDirectory, config: ClusterConfig, name: str) -> bool:
    """A group with a majority of replaced hosts is not new either, although its new hosts may lack the markers."""
    group = [name, *list_peers(config.layout, name)]
    is_replaced = is_majority([member for member in group if config.addresses[member].epoch], group)
    is_marked = not config.is_local and is_group_marked(directory, config, name)
    # A map lists an added shard only once it has had a leader.
    is_added = get_role(name) == "ledger" and get_node_index(name) in config.list_added_shards()
    return is_replaced or is_added or is_marked or has_voted_before(directory, config, name)
