"""The check of deploy.yml that a host's replicas have data: `python -m ... CONFIG_DIRECTORY HOST TIMEOUT_S`."""

import sys
import time
from pathlib import Path

from qlease.cluster.config import list_replicas, read_config
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.group_markers import POLL_INTERVAL_S, is_group_marked


def wait_for_markers(directory: ClusterDirectory, host: str, timeout_s: float) -> list[str]:
    """Return the replicas of `host` whose groups are still unmarked after `timeout_s`."""
    config, deadline = read_config(directory.cluster_file), time.monotonic() + timeout_s
    names = [name for name in list_replicas(config.layout) if name in config.group_nodes_by_host()[host]]
    while True:
        names = [name for name in names if not is_group_marked(directory, config, name)]
        if not names or time.monotonic() >= deadline:
            return names
        time.sleep(POLL_INTERVAL_S)


def main() -> None:
    config_directory, host, timeout_s = sys.argv[1:]
    if names := wait_for_markers(ClusterDirectory(Path(config_directory)), host, float(timeout_s)):
        sys.exit(
            f"{', '.join(names)} have stored no data of this plan after {timeout_s} s; "
            "see `journalctl -u 'qlease-node@*'` on every coordinator"
        )


if __name__ == "__main__":
    main()
