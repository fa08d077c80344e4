"""The logical shape of a cluster: which nodes exist and which devices each worker hosts."""

import functools
import hashlib
import itertools
from collections.abc import Collection, Iterable
from typing import Final

import msgspec

from qlease.model.settings import Settings
from qlease.model.testbed import TestbedSpec
from qlease.protocol.versions import FIRST_GATED_VERSION

# The roles whose nodes can run workers.
DEVICE_ROLES: Final = ("worker", "spare")


class Layout(msgspec.Struct, frozen=True, forbid_unknown_fields=True, dict=True):
    """What every node knows about the cluster, apart from addresses and credentials.

    `processor_workers` and `link_workers` give each device's worker index. The `*_count` fields of gateways, relays
    and samplers are per coordinator. A spare has no devices until it adopts a dead worker. Unless the
    layout `has_regional_schedulers`, the catalog's leader schedules every program.

    The cluster map changes a layout, and keeps that of the cluster file as `origin`. `generation` counts the changes of
    shards and devices. A worker takes leases only of its own generation, whose run numbers begin at `first_run`.
    `testbed` keeps the devices that an update has removed from `declared_testbed`. `device_version` is the last
    `testbed_version` that changed more than noise.
    A replica's name is its member ID, so `catalog-c2r1` follows a `catalog-c2` that is among the `removed_replicas`.
    """

    testbed: TestbedSpec
    processor_workers: tuple[int, ...]
    link_workers: tuple[int, ...]
    coordinator_count: int = 5
    shard_count: int = 1
    gateway_count: int = 1
    relay_count: int = 1
    sampler_count: int = 1
    settings: Settings = Settings()
    spare_count: int = 0
    protocol_version: int = FIRST_GATED_VERSION
    testbed_version: int = 1
    device_version: int = 1
    declared_testbed: TestbedSpec | None = None
    former_shard_counts: tuple[int, ...] = ()
    generation: int = 0
    first_run: int = 0
    removed_replicas: tuple[str, ...] = ()
    has_regional_schedulers: bool = False
    origin: "Layout | None" = None

    @property
    def public_testbed(self) -> TestbedSpec:
        """The testbed that users see, and that programs are compiled for."""
        return self.declared_testbed or self.testbed

    @functools.cached_property
    def worker_count(self) -> int:
        return 1 + max(self.processor_workers + self.link_workers)

    @property
    def controller(self) -> int:
        """The worker that schedules every run that is not within one region. With regions it is the *backbone*."""
        return 0

    @functools.cached_property
    def generator_workers(self) -> tuple[int, ...]:
        """Each link's controller, which is the backbone for a link between two regions.

        `link_workers` differs from this if a release up to 0.6.0 created the cluster. Its worker 0 has processors.
        """
        has_regions = self.controller not in self.processor_workers
        return self.link_workers if has_regions else (self.controller,) * len(self.link_workers)

    @functools.cached_property
    def regional_controllers(self) -> tuple[int, ...]:
        """One worker for each region, or none if `controller` schedules every run."""
        return tuple(sorted(set(self.generator_workers) - {self.controller}))

    @functools.cached_property
    def parent_workers(self) -> dict[int, int]:
        """By worker other than `controller`, the one that sends it its steps. They form a tree."""
        parents = dict.fromkeys(range(1, self.worker_count), self.controller)
        for ends, worker in zip(self.testbed.links, self.generator_workers, strict=True):
            if worker != self.controller:
                parents.update((self.processor_workers[end], worker) for end in ends)
        return parents

    @functools.cached_property
    def processor_controllers(self) -> tuple[int, ...]:
        """Each processor's regional controller, or else `controller`."""
        return tuple(self.parent_workers.get(worker, self.controller) for worker in self.processor_workers)

    @functools.cached_property
    def processor_regions(self) -> tuple[int, ...]:
        """Each processor's region, numbered from 0."""
        regions = {controller: index for index, controller in enumerate(sorted(set(self.processor_controllers)))}
        return tuple(regions[controller] for controller in self.processor_controllers)

    @functools.cached_property
    def sorted_processor_regions(self) -> tuple[int, ...]:
        return tuple(sorted(self.processor_regions))

    @property
    def region_count(self) -> int:
        return 1 + self.sorted_processor_regions[-1]

    def get_run_controller(self, processors: Iterable[int]) -> int:
        """Return the worker that schedules a run on `processors`, which include those that its routes pass."""
        controllers = {self.processor_controllers[processor] for processor in processors}
        return controllers.pop() if len(controllers) == 1 else self.controller

    def list_run_workers(self, processors: Collection[int]) -> set[int]:
        """Return the executors of a run on `processors`, their controllers, and the run's own controller."""
        tables = (self.processor_workers, self.processor_controllers)
        return {table[processor] for table in tables for processor in processors} | {
            self.get_run_controller(processors)
        }

    def list_workers(self) -> list[str]:
        return [get_worker_name(index) for index in range(self.worker_count)]

    def list_spares(self) -> list[str]:
        return [f"spare-{index}" for index in range(self.spare_count)]

    def list_catalog_replicas(self) -> list[str]:
        return self.list_members("catalog")

    def list_ledger_replicas(self, shard: int) -> list[str]:
        return self.list_members(f"ledger-{shard}")

    def list_members(self, group: str) -> list[str]:
        names = [f"{group}-c{coordinator}" for coordinator in range(self.coordinator_count)]
        return [self._find_successor(name) if name in self.removed_replicas else name for name in names]

    def list_replicas(self) -> list[str]:
        shards = (name for shard in range(self.shard_count) for name in self.list_ledger_replicas(shard))
        return [*self.list_catalog_replicas(), *shards]

    def replace_replicas(self, names: Collection[str]) -> "Layout":
        """Return the layout with a new member in place of each of `names`."""
        return msgspec.structs.replace(self, removed_replicas=tuple(sorted({*self.removed_replicas, *names})))

    def resize_coordinators(self, coordinator_count: int) -> "Layout":
        layout = msgspec.structs.replace(self, coordinator_count=coordinator_count)
        return layout.replace_replicas(set(self.list_replicas()).difference(layout.list_replicas()))

    def rank_ledger_replicas(self, shard: int) -> list[str]:
        """Return a shard's replicas in the order in which they campaign. The first is the preferred leader.

        The shards of one preferred leader have different successors. The number of coordinators is 1 or a prime.
        """
        replicas, count = self.list_ledger_replicas(shard), self.coordinator_count
        stride = 1 + shard // count % max(count - 1, 1)
        return [replicas[(shard + rank * stride) % count] for rank in range(count)]

    def rank_schedulers(self, region: int) -> list[str]:
        """Return the nodes that may schedule `region`, the preferred one first. No minority of coordinators has all."""
        count = self.coordinator_count
        stride = 1 + region // count % max(count - 1, 1)
        return [f"scheduler-{region}-c{(region + rank * stride) % count}" for rank in range(count // 2 + 1)]

    def list_schedulers(self) -> list[str]:
        regions = range(self.region_count * self.has_regional_schedulers)
        return [name for region in regions for name in self.rank_schedulers(region)]

    def list_gateways(self) -> list[str]:
        return self._list_per_coordinator("gateway", self.gateway_count)

    def list_relays(self) -> list[str]:
        """Return the relays, ordered so that consecutive ones are on different coordinators."""
        return self._list_per_coordinator("relay", self.relay_count)

    def list_samplers(self) -> list[str]:
        return self._list_per_coordinator("sampler", self.sampler_count)

    def list_node_names(self) -> list[str]:
        """Return every node in start order: the roles that are slowest to start come first."""
        services = [*self.list_gateways(), *self.list_replicas(), *self.list_schedulers(), *self.list_samplers()]
        return services + self.list_relays() + self.list_workers() + self.list_spares()

    def get_shard(self, program_id: str) -> int:
        """Return the shard that creates the program with this hexadecimal ID, unless a former owner has it."""
        return self.list_owners(program_id)[-1]

    def list_owners(self, program_id: str) -> list[int]:
        """Return the shards that have owned `program_id`, in ascending order, which is also that of time.

        Each addition of shards hashes the ID to one slot per shard, and moves it only if that is an added shard's.
        """
        counts = (*self.former_shard_counts, self.shard_count)
        owners = [int(program_id, 16) % counts[0]]
        for former_count, count in itertools.pairwise(counts):
            digest = hashlib.blake2b(f"{count}/{program_id}".encode(), digest_size=8).digest()
            if (slot := int.from_bytes(digest) % count) >= former_count:
                owners.append(slot)
        return owners

    def _find_successor(self, name: str) -> str:
        successors = (f"{name}r{generation}" for generation in itertools.count(1))
        return next(successor for successor in successors if successor not in self.removed_replicas)

    def _list_per_coordinator(self, role: str, count: int) -> list[str]:
        coordinators = range(self.coordinator_count)
        return [f"{role}-{index}-c{coordinator}" for index in range(count) for coordinator in coordinators]


def get_worker_name(index: int) -> str:
    return f"worker-{index}"


def get_role(node_name: str) -> str:
    """Return `gateway`, `relay`, `catalog`, `scheduler`, `ledger`, `sampler`, `worker` or `spare`."""
    return node_name.partition("-")[0]


def get_node_index(node_name: str) -> int:
    """Return a worker's index, a ledger replica's shard, a scheduler's region, or a node's index in its coordinator."""
    return int(node_name.split("-")[1])


def get_coordinator(node_name: str) -> int | None:
    """Return the coordinator that a node belongs to, or None for a worker or a spare."""
    return None if get_role(node_name) in DEVICE_ROLES else int(node_name.rpartition("-c")[2].partition("r")[0])


def get_group_name(replica_name: str) -> str:
    """Return `catalog` or `ledger-<shard>`."""
    return replica_name.rpartition("-c")[0]
