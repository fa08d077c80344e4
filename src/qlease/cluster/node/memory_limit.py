"""How much memory a ledger replica may use on its host."""

import contextlib
import resource
from pathlib import Path, PurePosixPath

import psutil

from qlease.cluster.config import ClusterConfig
from qlease.protocol.layout import get_role

_CGROUP_MEMBERSHIP = Path("/proc/self/cgroup")
_CGROUP_ROOT = Path("/sys/fs/cgroup")
# The directory and the limit's file, by the controller list of a membership line. That of cgroup v2 is empty.
_CGROUP_LIMIT_FILES = {"": ("", "memory.max"), "memory": ("memory", "memory.limit_in_bytes")}


def find_replica_memory_limit(config: ClusterConfig, name: str) -> int:
    """Return an equal share of the host's or container's memory among its ledger replicas, within the rlimits."""
    host_nodes = config.group_nodes_by_host().get(config.addresses[name].host, [])
    names = config.cluster_map.list_node_names() if config.is_local else host_nodes
    replica_count = max(sum(get_role(node) == "ledger" for node in names), 1)
    host_bytes: int = min([psutil.virtual_memory().total, *_list_cgroup_limits()])
    soft_limits = (resource.getrlimit(kind)[0] for kind in (resource.RLIMIT_DATA, resource.RLIMIT_AS))
    return min([host_bytes // replica_count, *(limit for limit in soft_limits if limit != resource.RLIM_INFINITY)])


def _list_cgroup_limits() -> list[int]:
    """Return the memory limits of this process's control group and its ancestors."""
    limits = []
    for line in _CGROUP_MEMBERSHIP.read_text().splitlines() if _CGROUP_MEMBERSHIP.exists() else ():
        _, controllers, path = line.split(":", 2)
        if controllers in _CGROUP_LIMIT_FILES:
            directory, file_name = _CGROUP_LIMIT_FILES[controllers]
            group = PurePosixPath(path.lstrip("/"))
            for ancestor in (group, *group.parents):
                # An unlimited group has no such file, or "max" in it.
                with contextlib.suppress(OSError, ValueError):
                    limits.append(int((_CGROUP_ROOT / directory / ancestor / file_name).read_text()))
    return limits
