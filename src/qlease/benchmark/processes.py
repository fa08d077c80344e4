"""The CPU time and memory of a local cluster's processes, by role."""

import contextlib
import itertools
import os
from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from typing import Final, NamedTuple

import msgspec
import psutil

from qlease.cluster.launcher import ClusterHandle
from qlease.protocol.layout import get_role

GENERATOR_ROLE: Final = "load_generator"
LEADER_SUFFIX: Final = "_leader"

_POOL_ROLES: Final = {"gateway": "compiler", "sampler": "sampler"}
# Finding the leaders costs every replica a connection.
_SAMPLES_PER_LEADER_QUERY: Final = 10


class ProcessTree(NamedTuple):
    """One node's process, or a pool's fork server followed by its children."""

    role: str
    pids: list[int]
    is_pool: bool = False


class ProcessSample(msgspec.Struct):
    """By role: cumulative CPU seconds, including those of exited processes, and the largest process's memory.

    A replica's role has `LEADER_SUFFIX` while it leads its group.
    """

    elapsed_s: float
    cpu_s: dict[str, float]
    rss_bytes: dict[str, int]
    process_count: int


def find_leader_pids(cluster: ClusterHandle) -> set[int]:
    return {node.pid for node in cluster.list_nodes() if node.pid and node.is_leader}


def find_process_trees(cluster: ClusterHandle, leader_pids: Collection[int]) -> list[ProcessTree]:
    children = defaultdict(list)
    for process in psutil.process_iter(["ppid"]):
        children[process.info["ppid"]].append(process.pid)
    trees = []
    for name, node in cluster.get_processes().items():
        if node.pid:
            role = get_role(name)
            trees.append(ProcessTree(role + LEADER_SUFFIX * (node.pid in leader_pids), [node.pid]))
            if role in _POOL_ROLES:
                trees += (ProcessTree(_POOL_ROLES[role], [pid, *children[pid]], True) for pid in children[node.pid])
    return trees


class ProcessMeter:
    """A pool's child can start and exit between two samples. Its CPU time then counts through its fork server."""

    def __init__(self, cluster: ClusterHandle, generator_pids: Sequence[int]) -> None:
        self._cluster = cluster
        self._generator_trees = [ProcessTree(GENERATOR_ROLE, [pid]) for pid in (os.getpid(), *generator_pids)]
        self._leader_pids: set[int] = set()
        self._sample_indices = itertools.count()
        self._cpu_s_by_root: defaultdict[int, float] = defaultdict(float)
        self._cpu_s_by_role: defaultdict[str, float] = defaultdict(float)

    def read_sample(self, get_elapsed_s: Callable[[], float]) -> ProcessSample:
        if next(self._sample_indices) % _SAMPLES_PER_LEADER_QUERY == 0:
            self._leader_pids = find_leader_pids(self._cluster)
        trees = find_process_trees(self._cluster, self._leader_pids)
        rss_bytes: dict[str, int] = {}
        for role, pids, is_pool in trees + self._generator_trees:
            cpu_s = 0.0
            for pid in pids:
                with contextlib.suppress(psutil.Error):
                    process = psutil.Process(pid)
                    times = process.cpu_times()
                    cpu_s += times.user + times.system + is_pool * (times.children_user + times.children_system)
                    rss_bytes[role] = max(rss_bytes.get(role, 0), process.memory_info().rss)
            # A child that exits during these reads is missing from this sample only.
            increase_s = max(cpu_s - self._cpu_s_by_root[pids[0]], 0.0)
            self._cpu_s_by_root[pids[0]] += increase_s
            self._cpu_s_by_role[role] += increase_s
        process_count = sum(len(tree.pids) for tree in trees)
        return ProcessSample(get_elapsed_s(), dict(self._cpu_s_by_role), rss_bytes, process_count)
