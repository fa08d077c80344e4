"""When the replicas of a dead host move to a spare host, and when they stay."""

from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from qlease.catalog.controllers.map_changes import MapController
from qlease.cluster import changes, membership
from qlease.cluster.deployment.hosts import _update_plan
from qlease.cluster.deployment.inventory import Host
from qlease.cluster.deployment.placement import add_spare_hosts, allocate_address, place_new_nodes, vacate_host
from qlease.cluster.deployment.planner import plan_deployment
from qlease.cluster.deployment.repair import plan_repair
from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.launcher import ClusterOptions
from qlease.model.errors import ConflictError
from qlease.protocol.catalog_api import MapProgress
from qlease.protocol.cluster_map import MapChange
from qlease.protocol.layout import get_coordinator, get_group_name
from qlease.protocol.quorum import MembershipStatus
from tests.cluster.harness import SLOW_TESTBED


def build_map(*spare_domains):
    """Return five coordinators on `host-0` to `host-4`, and a host `idle-N` in each of `spare_domains`."""
    options = ClusterOptions(testbed=SLOW_TESTBED, worker_count=2, spare_count=0, shard_count=2)
    cluster_map = plan_deployment([Host(f"host-{index}", 2, 8, index) for index in range(5)], options, 100).cluster_map
    addresses, hosts = dict(cluster_map.addresses), {f"idle-{i}": domain for i, domain in enumerate(spare_domains)}
    for index, host in enumerate(hosts):
        addresses[f"spare-{index}"] = allocate_address(addresses, f"spare-{index}", host)
    layout = replace(cluster_map.layout, spare_count=len(hosts))
    return replace(cluster_map, layout=layout, addresses=addresses, hosts=hosts)


def plan_after(cluster_map, host_silences_s, removed=(), **catalog_fields):
    """The groups' leaders miss the same hosts as the catalog's does, and have `removed` the replicas of those hosts."""
    hosts = {name: cluster_map.addresses[name].host for name in cluster_map.list_node_names()}
    silences_s = {name: host_silences_s[host] for name, host in hosts.items() if host in host_silences_s}
    groups = {}
    for group in replace(cluster_map, outgoing_replicas=()).list_replica_groups():
        voters = tuple(name for name in group if hosts[name] not in removed)
        unreachable = tuple(filter(silences_s.__contains__, voters))
        groups[get_group_name(group[0])] = MembershipStatus(voters, (), voters, unreachable, True)
    groups["catalog"] = replace(groups["catalog"], **catalog_fields)
    return plan_repair(cluster_map, silences_s, groups)


def list_nodes(cluster_map, host):
    return {name for name in cluster_map.list_node_names() if cluster_map.addresses[name].host == host}


def list_nodes_after_tick(cluster_map, is_settled):
    """Return the nodes that must run once the catalog's leader has the groups' reports."""
    maps, report = SimpleNamespace(current=cluster_map), SimpleNamespace(is_settled=is_settled)
    groups = {get_group_name(group[0]): report for group in cluster_map.list_replica_groups()}
    propose_map = partial(setattr, maps, "current")
    MapController._stop_outgoing_replicas(SimpleNamespace(maps=maps, _list_groups=groups.copy, propose_map=propose_map))
    return maps.current.list_node_names()


def test_dead_host_is_replaced_after_five_minutes_by_a_spare_of_its_failure_domain():
    cluster_map = build_map(None, 1, 2)
    assert plan_after(cluster_map, {"host-2": 299}) is None
    repaired = plan_after(cluster_map, {"host-2": 300})
    replicas = {"catalog-c2r1", "ledger-0-c2r1", "ledger-1-c2r1"}
    assert list_nodes(repaired, "idle-2") == replicas | {"gateway-0-c2", "relay-0-c2", "sampler-0-c2", "spare-2"}
    assert repaired.addresses["relay-0-c2"].epoch == 1 and repaired.layout.origin == cluster_map.layout
    assert plan_after(repaired, {"host-2": 10_000}) is None


def test_spare_without_a_failure_domain_joins_one_and_gets_no_gateway():
    repaired = plan_after(build_map(None), {"host-2": 300})
    assert set(map(get_coordinator, list_nodes(repaired, "idle-0"))) == {2, None}
    assert "gateway-0-c2" in list_nodes(repaired, "host-2")
    assert plan_after(repaired, {"host-3": 10_000}) is None


def test_outage_of_several_hosts_starts_one_replacement_after_an_hour():
    cluster_map = build_map(1, 2)
    assert plan_after(cluster_map, {"host-1": 3599, "host-2": 3}) is None
    assert plan_after(cluster_map, {"host-1": 3600, "host-2": 3600}).layout.removed_replicas == (
        "catalog-c1",
        "ledger-0-c1",
        "ledger-1-c1",
    )


@pytest.mark.parametrize(
    "reason", ["other domain", "dead spare", "leader hears it", "transfer runs", "no leader", "turned off"]
)
def test_dead_host_stays(reason):
    cluster_map, silences_s = build_map(1 if reason == "other domain" else 2), {"host-2": 10_000}
    fields = {"leader hears it": {"unreachable": ()}, "transfer runs": {"learners": ("catalog-c1",)}}.get(reason, {})
    if reason == "dead spare":
        silences_s["idle-0"] = 3
    elif reason == "turned off":
        settings = replace(cluster_map.layout.settings, repair_after_s=0)
        cluster_map = replace(cluster_map, layout=replace(cluster_map.layout, settings=settings))
    if reason == "no leader":
        assert plan_repair(cluster_map, dict.fromkeys(list_nodes(cluster_map, "host-2"), 10_000), {}) is None
    else:
        assert plan_after(cluster_map, silences_s, **fields) is None


def test_lost_host_is_replaced_at_once_and_gets_new_members_if_it_returns():
    cluster_map = build_map(2)
    assert "catalog-c2r1" in list_nodes(plan_after(cluster_map, {"host-2": 3}, removed=["host-2"]), "idle-0")
    assert "catalog-c2r1" in list_nodes(plan_after(cluster_map, {}, removed=["host-2"]), "host-2")


def test_repair_during_a_change_replaces_the_replicas_in_both_layouts():
    cluster_map = build_map(2)
    change = MapChange("test", "switching", cluster_map.layout.resize_coordinators(3))
    repaired = plan_after(replace(cluster_map, change=change), {"host-2": 300})
    assert not any("catalog-c2" in layout.list_replicas() for layout in repaired.list_layouts())
    assert "catalog-c2" in list_nodes_after_tick(repaired, is_settled=False)
    assert "catalog-c2" not in list_nodes_after_tick(repaired, is_settled=True)


def test_change_that_waits_for_new_nodes_on_a_dead_host_gets_them_on_the_spare():
    cluster_map = build_map(None)
    desired = place_new_nodes(cluster_map, replace(cluster_map, layout=replace(cluster_map.layout, shard_count=3)))
    starting = replace(desired, layout=cluster_map.layout, change=MapChange("test", "starting", desired.layout))
    assert "ledger-2-c2" in list_nodes(starting, "host-2")
    repaired = plan_after(starting, {"host-2": 300})
    assert {"catalog-c2r1", "ledger-1-c2r1", "ledger-2-c2"} <= list_nodes(repaired, "idle-0")
    assert not any("catalog-c2" in layout.list_replicas() for layout in repaired.list_layouts())
    assert "catalog-c2" in list_nodes_after_tick(repaired, is_settled=False)
    assert "catalog-c2" not in list_nodes_after_tick(repaired, is_settled=True)


def test_dead_host_is_removed_once_its_plain_spare_has_joined_its_failure_domain():
    repaired = replace(plan_after(build_map(None), {"host-2": 300}), outgoing_replicas=())
    with pytest.raises(ConflictError, match="add-host idle-0 --coordinator 2"):
        vacate_host(repaired, "host-2")
    with pytest.raises(ConflictError, match="in the cluster already"):
        add_spare_hosts(repaired, ["idle-0"], 1)
    vacated = vacate_host(add_spare_hosts(repaired, ["idle-0"], 2), "host-2")
    assert "gateway-0-c2" in list_nodes(vacated, "idle-0") and not list_nodes(vacated, "host-2")


def test_listed_host_joins_the_gateways_of_the_inventory_once(tmp_path):
    config = plan_deployment([Host(f"host-{i}", 2, 8, i) for i in range(5)], ClusterOptions(testbed=SLOW_TESTBED), 100)
    (path := tmp_path / "inventory.ini").write_text(content := "[gateways]\nhost-0\n[workers]\nidle-0\n")
    for _ in range(2):
        _update_plan(SimpleNamespace(config=config, directory=ClusterDirectory(tmp_path)), {"gateways": ["idle-0"]})
    assert path.read_text() == content + "\n[gateways]\nidle-0\n"


def test_command_waits_for_a_repair_through_the_change_that_adds_its_spare(monkeypatch):
    descriptions = ["repair", "add-host idle-0", "repair", None]
    monkeypatch.setattr(changes, "fetch_progress", lambda cluster: MapProgress(1, descriptions.pop(0)))
    monkeypatch.setattr(changes, "fetch_map", lambda cluster: None)
    changes.wait_for_members(None, "resize --coordinators 5", changes.DEFAULT_WAIT)
    assert descriptions == []


def test_earlier_of_two_spare_hosts_that_never_started_can_be_removed():
    current = build_map(None, None)
    config = SimpleNamespace(is_local=False, group_nodes_by_host=lambda: {"idle-0": ["spare-0"], "idle-1": ["spare-1"]})
    cluster = SimpleNamespace(config=config, query_statistics=lambda names, timeout_s: {})
    placed = changes._assign_addresses(cluster, current, vacate_host(current, "idle-0"))
    assert list_nodes(placed, "idle-1") == {"spare-0"} and not list_nodes(placed, "idle-0")


def test_lost_host_beside_waiting_replicas_is_refused_with_their_reason(monkeypatch):
    cluster_map = build_map()
    config = SimpleNamespace(group_nodes_by_host=dict, addresses=cluster_map.addresses, cluster_map=cluster_map)
    cluster = SimpleNamespace(config=config, query_statistics=lambda names: {}, query_replicas=lambda names: {})
    cluster.query_wait_reasons = lambda names: dict.fromkeys(names, "it was restored")
    monkeypatch.setattr(membership, "SILENCE_TIMEOUT_S", -1)
    with pytest.raises(ConflictError, match=r"catalog-c0 waits: it was restored.*replace-host.*force-recovery"):
        list(membership.declare_host_lost(cluster, "host-2", 10))
