"""A lasting cut between two live nodes that need each other costs only rollbacks. All times are virtual."""

import itertools

import pytest

from qlease.catalog.regional.messages import SyncRegion
from qlease.model.settings import Settings
from qlease.model.time_units import SECOND
from qlease.protocol.layout import get_coordinator
from qlease.protocol.node import Kind
from qlease.protocol.versions import FIRST_GATED_VERSION, RELEASE_0_8_VERSION
from qlease.runtime.rpc.requests import decode_forwarded, encode_forwarded, encode_request
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.gateway import SimulatedGateway
from tests.catalog.regions import RegionalCluster, build_program
from tests.expected_failures import expect_failure
from tests.verify.harness import build_line_testbed, submit_mirror_program, wait_for_results


def start_program(executor_count=3, spare_count=1, region_count=1, **fields):
    """Return a cluster's auditor and a running program that needs every worker. Worker 0 has no processor."""
    worker_count = 1 + executor_count + (region_count if region_count > 1 else 0)
    testbed, settings = build_line_testbed(2 * executor_count), Settings(trace=True)
    fields |= {"coordinator_count": 3, "spare_count": spare_count, "settings": settings}
    cluster = SimulatedCluster(build_layout(testbed, worker_count, True, region_count, **fields))
    auditor = SimulatedAuditor(cluster)
    job = submit_mirror_program(cluster, tuple(range(2 * executor_count)), gate_count=60)
    wait_for_results(cluster, job, 10 * SECOND)
    return cluster, auditor


def get_owners(cluster):
    return cluster.simulator.get_node(cluster.find_leader(cluster.groups[0])).state.worker_owners


def finish_during_cut(cluster, auditor, sides, timeout_s, is_one_way=False):
    """Return the node of each worker that has moved."""
    heal_partition = cluster.simulator.partition_network(*sides, is_one_way)
    cluster.simulator.run_for(SECOND)
    submit_mirror_program(cluster, tuple(range(cluster.layout.testbed.processor_count)), gate_count=30)
    assert cluster.run_until_done(timeout_s * SECOND)
    assert [job.status.state for job in cluster.jobs] == ["completed"] * 2
    nodes = {worker: owner.node for worker, owner in get_owners(cluster).items()}
    heal_partition()
    assert auditor.audit_after_recovery().violations == []
    return nodes


@pytest.mark.parametrize("direction", ["both", "to executor", "from executor"])
def test_executor_without_its_controller_moves_to_the_spare(direction):
    sides = [["worker-0"], ["worker-2"]][:: -1 if direction == "from executor" else 1]
    assert finish_during_cut(*start_program(), sides, 10, direction != "both") == {"worker-2": "spare-0"}


def test_executor_without_its_controller_moves_before_the_upgrade_is_activated():
    cluster, auditor = start_program(protocol_version=FIRST_GATED_VERSION)
    assert finish_during_cut(cluster, auditor, [["worker-0"], ["worker-2"]], 10) == {"worker-2": "spare-0"}


def test_executor_moves_although_neither_end_reaches_the_catalogs_leader():
    cluster, auditor = start_program()
    leader = cluster.find_leader(cluster.groups[0])
    heal_partition = cluster.simulator.partition_network(["worker-0", "worker-2"], [leader])
    assert finish_during_cut(cluster, auditor, [["worker-0"], ["worker-2"]], 15) == {"worker-2": "spare-0"}
    heal_partition()


def test_executor_skips_a_spare_that_lacks_the_controller_too():
    nodes = finish_during_cut(*start_program(), [["worker-0"], ["worker-2", "spare-0"]], 12)
    assert list(nodes) == ["worker-2"] and nodes["worker-2"] != "spare-0"


def test_only_executor_joins_its_controller_if_there_is_no_other_node():
    cluster, auditor = start_program(executor_count=1, spare_count=0)
    assert finish_during_cut(cluster, auditor, [["worker-0"], ["worker-1"]], 10) == {"worker-1": "worker-0"}


def test_controller_without_its_executors_moves_instead_of_them():
    sides = [["worker-0"], ["worker-1", "worker-2", "worker-3"]]
    assert finish_during_cut(*start_program(), sides, 10) == {"worker-0": "spare-0"}


def test_executors_move_if_no_node_reaches_all_of_them():
    nodes = finish_during_cut(*start_program(), [["worker-0", "worker-1"], ["worker-2", "worker-3", "spare-0"]], 30)
    assert nodes.keys() == {"worker-2", "worker-3"}


def test_regional_controller_without_the_backbone_moves_to_the_spare():
    cluster, auditor = start_program(executor_count=4, region_count=2)
    assert finish_during_cut(cluster, auditor, [["worker-0"], ["worker-1"]], 10) == {"worker-1": "spare-0"}


def test_region_that_reaches_only_the_coordinators_moves_to_the_side_of_the_backbone():
    cluster, auditor = start_program(executor_count=4, region_count=2)
    region = [
        "worker-2",
        *(f"worker-{child}" for child, parent in cluster.layout.parent_workers.items() if parent == 2),
    ]
    others = [name for name in [*cluster.layout.list_workers(), "spare-0"] if name not in region]
    assert finish_during_cut(cluster, auditor, [region, others], 40).keys() == set(region)


def test_worker_returns_only_after_the_cut_has_ended():
    cluster, _ = start_program(executor_count=2)
    heal_partition = cluster.simulator.partition_network(["worker-0"], ["worker-2"])
    cluster.simulator.run_for(75 * SECOND)
    assert [(owner.node, owner.epoch) for owner in get_owners(cluster).values()] == [("spare-0", 1)]
    heal_partition()
    assert cluster.simulator.wait_until(lambda: get_owners(cluster)["worker-2"].node == "worker-2", 15 * SECOND)


def test_short_cut_moves_no_worker():
    cluster, _ = start_program()
    heal_partition = cluster.simulator.partition_network(["worker-0"], ["worker-2"])
    cluster.simulator.run_for(3 * SECOND)
    heal_partition()
    cluster.simulator.run_for(5 * SECOND)
    assert not get_owners(cluster)


def cut_coordinators(cluster, coordinators, is_one_way=False):
    sides = ([name for name in cluster.simulator.hosts if get_coordinator(name) == index] for index in coordinators)
    cluster.simulator.partition_network(*sides, is_one_way)
    cluster.run_for(4)


@pytest.mark.parametrize(
    ("coordinators", "is_one_way"),
    [*((pair, False) for pair in itertools.combinations(range(3), 2)), ((0, 1), True), ((1, 0), True)],
)
def test_every_gateway_submits_to_every_region_while_two_coordinators_are_cut(coordinators, is_one_way):
    cluster = RegionalCluster(coordinator_count=3)
    cut_coordinators(cluster, coordinators, is_one_way)
    for gateway, processors in itertools.product(cluster.layout.list_gateways(), [(0, 1), (3, 4)]):
        cluster.client.gateways = [gateway]
        assert cluster.submit_now(build_program(processors)).status
    cluster.finish_programs()


@pytest.mark.parametrize("version", [FIRST_GATED_VERSION, RELEASE_0_8_VERSION])
def test_standby_sends_a_destination_only_once_the_upgrade_is_activated(version):
    cluster = RegionalCluster(coordinator_count=3, layout_fields={"protocol_version": version})
    destinations = set()

    def record_destination(source, destination, payload):
        if payload[0] == Kind.FORWARDED and source.startswith("scheduler"):
            destinations.add(decode_forwarded(payload).destination)
        return payload

    cluster.simulator.interceptor = record_destination
    cut_coordinators(cluster, (0, 1))
    cluster.client.gateways = [name for name in cluster.layout.list_gateways() if get_coordinator(name) == 1]
    cluster.submit(build_program((0, 1)))
    cluster.run_for(5)
    assert destinations - {None} == ({"scheduler-0-c0"} if version >= RELEASE_0_8_VERSION else set())


@expect_failure("a catalog of release 0.7.0 forwards no request to a scheduler", "assert job.status")
def test_gateway_that_reaches_no_scheduler_of_a_region_submits_to_it_before_the_upgrade():
    fields = {"protocol_version": FIRST_GATED_VERSION}
    cluster = RegionalCluster(coordinator_count=3, create_gateway=SimulatedGateway, layout_fields=fields)
    cluster.client.gateways = cluster.layout.list_gateways()[:1]
    cluster.simulator.partition_network(cluster.layout.rank_schedulers(0), cluster.client.gateways)
    job = cluster.submit(build_program((0, 1)))
    cluster.run_for(4)
    assert job.status


def test_gateway_that_reaches_no_scheduler_of_a_region_submits_to_it_through_the_catalog():
    cluster, request_kinds = RegionalCluster(coordinator_count=3, create_gateway=SimulatedGateway), []

    def record_request(source, destination, payload):
        if payload[0] == Kind.REQUEST and b"AdmitProgram" in payload:
            request_kinds.append((source.partition("-")[0], destination.partition("-")[0]))
        return payload

    cluster.client.gateways = cluster.layout.list_gateways()[:1]
    heal_partition = cluster.simulator.partition_network(cluster.layout.rank_schedulers(0), cluster.client.gateways)
    for timeout_s in (4, 1.5):
        job = cluster.submit(build_program((0, 1)))
        cluster.run_for(timeout_s)
        assert job.status
    heal_partition()
    cluster.submit_now(build_program((0, 1)))
    cluster.run_for(1)
    cluster.simulator.interceptor = record_request
    assert cluster.submit_now(build_program((0, 1))).status and set(request_kinds) == {("gateway", "scheduler")}
    cluster.finish_programs()


def test_request_from_a_proxy_that_is_no_member_keeps_its_caller():
    cluster, sent = RegionalCluster(), []
    assert cluster.wait_until_ready()
    leader, caller = cluster.find_leader(cluster.groups[0]), cluster.layout.list_schedulers()[0]
    cluster.simulator.interceptor = lambda _, destination, payload: sent.append((destination, payload))
    request = encode_request(1, SyncRegion(session=1, layout_digest=0))
    cluster.simulator.get_node(leader).handle_message("catalog-c0r1", encode_forwarded(caller, request))
    cluster.simulator.run_for(SECOND // 100)
    assert [decode_forwarded(payload).caller for name, payload in sent if name == "catalog-c0r1"] == [caller]
