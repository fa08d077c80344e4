"""Drops a node's messages across a partition of hosts, in a process that imports this file as `sitecustomize`.

`QLEASE_TEST_PARTITION` names a JSON file of blocked `[source, destination]` hosts. `QLEASE_TEST_HOST` is this host.
"""

import json
import os
import sys
import time
from pathlib import Path

POLL_INTERVAL_S = 0.02


def install_partitions(path, own_host):
    from qlease.runtime.network.peers import PeerNetwork

    write, state = PeerNetwork.write, {"read_at": 0.0, "blocked_hosts": set()}

    def write_unless_blocked(network, peer_name, payloads):
        if (now := time.monotonic()) > state["read_at"] + POLL_INTERVAL_S:
            pairs = json.loads(path.read_text())
            state.update(read_at=now, blocked_hosts={target for source, target in pairs if source == own_host})
        address = state["blocked_hosts"] and network._resolve_address(peer_name)
        if not address or address[0] not in state["blocked_hosts"]:
            write(network, peer_name, payloads)

    PeerNetwork.write = write_unless_blocked


if "QLEASE_TEST_HOST" in os.environ:
    # A supervisor notices an installation by the modification times of the package's modules.
    sys.modules["qlease.installed_release"] = sys.modules[__name__]
    install_partitions(Path(os.environ["QLEASE_TEST_PARTITION"]), os.environ["QLEASE_TEST_HOST"])
