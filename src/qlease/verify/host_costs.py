"""An optional model of one-core hosts for the simulator, in which computing and sending take virtual time.

The figures are those of journal/one-core-roofline.md, with TLS and the kernel's share. journal/simulated-hosts.md
compares the model with real machines.
"""

from collections import defaultdict
from collections.abc import Mapping
from random import Random
from typing import Any, Final, cast

from qlease.model.time_units import MICROSECOND, MILLISECOND
from qlease.protocol.layout import get_role
from qlease.protocol.node import Node
from qlease.verify.simulation.simulator import Core, NodeCosts, Process, SimulatedHost, Simulator

NETWORK_COSTS: Final = NodeCosts(
    packet_ns=45 * MICROSECOND, socket_call_ns=45 * MICROSECOND, payload_ns=10 * MICROSECOND, wakeup_ns=45 * MICROSECOND
)
# A worker reads its clock once for each device event, and a shard leader's work follows the size of the reports.
COSTS_BY_ROLE: Final = {
    "worker": NETWORK_COSTS._replace(clock_read_ns=15 * MICROSECOND),
    "ledger": NETWORK_COSTS._replace(report_byte_ns=100),
    "relay": NETWORK_COSTS,
    "catalog": NETWORK_COSTS,
    "scheduler": NETWORK_COSTS,
}
# The hypervisor suspends a host once in every period in which it was busy for more than this share.
STALL_PERIOD_NS: Final = 100 * MILLISECOND
MAX_UNSTALLED_SHARE: Final = 0.6
STALL_RANGE_NS: Final = (10 * MILLISECOND, 28 * MILLISECOND)


def assign_cores(simulator: Simulator, node_hosts: Mapping[str, str]) -> dict[str, Core]:
    """Give each host one core, which its nodes share. Return the cores by host. Gateways stay free of cost."""
    cores: defaultdict[str, Core] = defaultdict(Core)
    for name, host in simulator.hosts.items():
        if costs := COSTS_BY_ROLE.get(get_role(name)):
            host.core, host.costs = cores[node_hosts[name]], costs
        if get_role(name) == "ledger":
            _enable_ledger_coalescing(host)
    random = Random(f"{simulator.seed}/stalls")

    def stall_if_busy(core: Core, earlier_busy_ns: int) -> None:
        if core.busy_ns - earlier_busy_ns > MAX_UNSTALLED_SHARE * STALL_PERIOD_NS:
            core.free_ns = max(core.free_ns, simulator.time_ns) + random.randint(*STALL_RANGE_NS)
            core.stall_count += 1
        simulator.schedule(simulator.time_ns + STALL_PERIOD_NS, stall_if_busy, core, core.busy_ns)

    for core in cores.values():
        simulator.schedule(simulator.time_ns + random.randrange(STALL_PERIOD_NS), stall_if_busy, core, 0)
    return dict(cores)


def _enable_ledger_coalescing(host: SimulatedHost) -> None:
    """A leader that may coalesce also wakes on a timer, which would only slow a simulation without costs."""

    def connect_service(process: Process, router: Any) -> Node:
        router.node.set_coalescing = process.set_coalescing
        return cast(Node, router)

    create_node = host.create_node
    host.create_node = lambda process: connect_service(process, create_node(process))
    if host.process is not None:
        connect_service(host.process, host.process.node)
