import itertools
import json
from collections import Counter

import pytest

from qlease.cluster.config import AddressBook, list_node_names, read_config
from qlease.cluster.deployment.capacity import assess_capacity
from qlease.cluster.deployment.cost_model import (
    MAX_UTILIZATION,
    TRAFFIC_BY_WORKLOAD,
    Cost,
    compute_link_goodput,
    compute_max_goodput,
)
from qlease.cluster.deployment.disk_forecast import BYTES_PER_ARCHIVED_PROGRAM, forecast_disk, measure_storage_cost
from qlease.cluster.deployment.files import replace_host, write_deployment
from qlease.cluster.deployment.inventory import Host, load_inventory
from qlease.cluster.deployment.planner import plan_deployment
from qlease.cluster.options import ClusterOptions
from qlease.model.errors import InvalidInputError
from qlease.model.settings import Settings
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.protocol.archive import ArchivePolicy
from qlease.protocol.layout import DEVICE_ROLES, get_coordinator, get_role
from tests.cluster.harness import run_qlease


def build_hosts(host_count, core_count=1):
    return [Host(f"host{index}", core_count, 4 * core_count) for index in range(host_count)]


def build_plan(hosts, testbed="reference", goodput=50_000, **fields):
    return plan_deployment(hosts, ClusterOptions(testbed=BUILT_IN_TESTBEDS[testbed], **fields), goodput)


@pytest.fixture
def load_text(tmp_path):
    def load(text):
        (path := tmp_path / "hosts.toml").write_text(text)
        return load_inventory(path)

    return load


def test_inventory_expands_ranges_and_groups(load_text):
    text = 'hosts = ["Rack[08-10].lab"]\ncores = 2\n[[groups]]\nhosts = ["big"]\nmemory_gib = 64\ncoordinator = 1'
    assert load_text(f"speed = 0.5\n{text}\nspeed = 2")[2:] == [
        Host("rack10.lab", 2, speed=0.5),
        Host("big", 2, 64, 1, speed=2),
    ]
    racks = [Host(f"rack{number}.lab", 2, 4) for number in ("08", "09", "10")]
    assert load_text(text) == [*racks, Host("big", 2, 64, 1)]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ('hosts = ["a[1-3]", "a2"]', "a2 2 times"),
        ('hosts = ["a[3-1]"]', "ascending"),
        ('hosts = ["a[0-999999999]"]', "at most"),
        ('hosts = ["a b"]', "not a host name"),
        ('host = ["a"]', "nearest valid key is 'hosts'"),
    ],
)
def test_invalid_inventory_is_refused(load_text, text, message):
    with pytest.raises(InvalidInputError, match=message):
        load_text(text)


@pytest.mark.parametrize("host_count", [3, 4, 5, 6, 11, 40, 330, 1000])
@pytest.mark.parametrize("core_count", [1, 16])
def test_no_host_serves_two_coordinators_and_ports_are_distinct(host_count, core_count):
    config = build_plan(build_hosts(host_count, core_count))
    assert list(config.addresses) == list_node_names(config.layout)
    assert config.use_tls
    for names in config.group_nodes_by_host().values():
        assert len(set(map(get_coordinator, names)) - {None}) <= 1
        ports = [
            port for name in names for port in (config.addresses[name].port, config.addresses[name].http_port) if port
        ]
        assert len(set(ports)) == len(ports) and max(ports) < 16384


def test_ample_one_core_hosts_run_one_node_each_with_the_default_settings():
    config = build_plan(build_hosts(1000), "large", 200_000)
    assert all(len(names) == 1 for names in config.group_nodes_by_host().values())
    reference = build_plan(build_hosts(1000))
    layout, smaller = config.layout, reference.layout
    assert 320 > layout.worker_count > smaller.worker_count and layout.shard_count > smaller.shard_count > 1
    assert layout.spare_count > 0
    assert smaller.settings == Settings()


@pytest.mark.parametrize(("host_count", "worker_count"), [(30, None), (60, None), (330, "per-device")])
def test_with_few_one_core_hosts_each_worker_still_has_its_own(host_count, worker_count):
    config = build_plan(build_hosts(host_count), worker_count=worker_count)
    assert worker_count is None or config.layout.worker_count == 97
    for names in config.group_nodes_by_host().values():
        assert len(names) == 1 or all(get_role(name) not in DEVICE_ROLES for name in names)


def test_more_hosts_never_lower_the_estimate_much_and_scarce_ones_limit_the_running_programs():
    host_lists = [build_hosts(count) for count in (5, 8, 12, 20, 30, 45, 60, 150)]
    plans = [build_plan(hosts, goodput=76_000) for hosts in host_lists]
    estimates = [assess_capacity(*item, 76_000).estimated_goodput for item in zip(plans, host_lists, strict=True)]
    assert all(later > 0.95 * earlier for earlier, later in itertools.pairwise(estimates))
    assert estimates[0] < 20_000 and estimates[-1] > 65_000
    assert plans[0].initial_running_limit < plans[2].initial_running_limit < plans[-1].initial_running_limit
    assert build_plan(build_hosts(30), "small").initial_running_limit is None


@pytest.mark.parametrize("goodput", [8_000, 50_000, 76_000])
def test_24_hosts_get_four_executors_a_spare_and_a_host_for_each_shard_leader(goodput):
    config = build_plan(build_hosts(24), goodput=goodput)
    layout, nodes_by_host = config.layout, config.group_nodes_by_host()
    assert len(counts := Counter(layout.processor_workers)) >= 4 and max(counts.values()) <= 32
    assert layout.spare_count >= 1
    leaders = [layout.rank_ledger_replicas(shard)[0] for shard in range(layout.shard_count)]
    for name in (*layout.list_workers(), *layout.list_spares(), *leaders):
        assert nodes_by_host[config.addresses[name].host] == [name]


@pytest.mark.parametrize(("workload", "measured"), [("adjacent", [68_404]), ("pinned", [7_260, 8_427, 8_815])])
def test_estimates_for_24_hosts_are_within_15_percent_of_the_measurements(workload, measured):
    report = assess_capacity(build_plan(hosts := build_hosts(24), goodput=76_000), hosts, 76_000)
    assert measured == pytest.approx([report.goodput_by_workload[workload]] * len(measured), rel=0.15)


def test_small_programs_need_more_gateways_and_shards_for_the_same_goodput():
    hosts, options = build_hosts(400), ClusterOptions(testbed=BUILT_IN_TESTBEDS["xlarge"])
    adjacent, service = (
        plan_deployment(hosts, options, 400_000, traffic=TRAFFIC_BY_WORKLOAD[name]) for name in ("adjacent", "service")
    )
    assert service.layout.gateway_count > 2 * adjacent.layout.gateway_count
    # docs/scaling.md has the measurements of the second plan.
    assert (adjacent.layout.shard_count, service.layout.shard_count) == (29, 57)
    for names in service.group_nodes_by_host().values():
        assert len(names) == 1 or {"gateway", "relay", *DEVICE_ROLES}.isdisjoint(map(get_role, names))


@pytest.mark.parametrize(
    ("testbed", "goodput", "expected"), [("xlarge", 400_000, 21), ("xlarge", 10_000, 0), ("reference", 70_000, 0)]
)
def test_regions_get_schedulers_when_one_would_be_the_limit(testbed, goodput, expected):
    options = ClusterOptions(testbed=BUILT_IN_TESTBEDS[testbed])
    plan = plan_deployment(build_hosts(400), options, goodput, traffic=TRAFFIC_BY_WORKLOAD["service"])
    active_names = [plan.layout.rank_schedulers(region)[0] for region in range(expected)]
    assert len(plan.layout.list_schedulers()) == 3 * expected
    assert len({plan.addresses[name].host for name in active_names}) == expected


def test_regions_lower_the_peak_of_long_routes_most():
    def compute_share(workload):
        traffic, specs = TRAFFIC_BY_WORKLOAD[workload], [BUILT_IN_TESTBEDS[name] for name in ("reference", "large")]
        undivided, divided = (compute_link_goodput(spec, traffic) / len(spec.links) for spec in specs)
        return divided / undivided

    assert compute_share("pinned") < compute_share("mixed") < compute_share("adjacent") < 1


def test_busiest_nodes_get_the_fastest_hosts_and_the_slowest_stay_unused():
    speeds = [0.3, 1, 0.6, 1.3, 0.6] * 14
    hosts = [host._replace(speed=speed) for host, speed in zip(build_hosts(70), speeds, strict=True)]
    config = build_plan(hosts, goodput=35_000)
    node_speeds = {name: speeds[int(address.host[4:])] for name, address in config.addresses.items()}
    leaders = [config.layout.rank_ledger_replicas(shard)[0] for shard in range(config.layout.shard_count)]
    assert {node_speeds[name] for name in ("worker-0", *leaders)} == {1.3} and min(node_speeds.values()) == 0.6
    assert all(len(names) == 1 for names in config.group_nodes_by_host().values())
    unaware_config = build_plan(build_hosts(70), goodput=35_000 / 0.6)
    aware, unaware = (assess_capacity(item, hosts, 35_000).estimated_goodput for item in (config, unaware_config))
    assert aware > 2 * unaware


def test_plan_command_sizes_for_a_workload(tmp_path):
    (path := tmp_path / "hosts.toml").write_text('hosts = ["a[1-24]"]')
    arguments = ("--inventory", path, "--output", tmp_path / "plan", "--workload", "pinned", "--json")
    output = json.loads(run_qlease("cluster", "plan", *arguments).stdout)
    assert output["hosts_suffice"] and output["capacity"]["limit"] == "the links' rate"
    assert output["capacity"]["estimated_goodput"] == output["capacity"]["goodput_by_workload"]["pinned"]


def test_goodput_at_a_full_host_follows_from_the_costs():
    costs = [Cost(10e-6, 100e-6, 0.1), Cost(5e-6, 1e-6, 0.5), Cost(2e-6)]
    for core_count in (0.05, 1, 64):
        goodput = compute_max_goodput(costs, core_count)
        assert sum(cost.compute_cores(goodput) for cost in costs) == pytest.approx(MAX_UTILIZATION * core_count)


def test_inventory_can_assign_hosts_to_coordinators():
    hosts = [Host(f"site{index % 3}-{index}", coordinator=index % 3) for index in range(6)] + build_hosts(20)
    for name, address in build_plan(hosts).addresses.items():
        coordinator = get_coordinator(name)
        assert address.host.startswith("host" if coordinator is None else f"site{coordinator}")


def test_too_few_hosts_are_refused():
    with pytest.raises(InvalidInputError, match="5 coordinators need at least 5 hosts"):
        build_plan(build_hosts(4), coordinator_count=5)


def test_verdict_names_the_exhausted_resource():
    def list_problems(hosts):
        return assess_capacity(build_plan(hosts), hosts, 50_000).problems

    assert list_problems(build_hosts(5, 32)) == []
    assert "limits goodput" in list_problems(build_hosts(10))[-1]
    assert "limits goodput" in list_problems(build_hosts(3))[-1]
    assert "GiB of memory" in list_problems([host._replace(memory_gib=0.2) for host in build_hosts(400)])[0]


def test_disks_last_until_the_first_host_reaches_the_minimum(load_text):
    hosts = load_text('hosts = ["a[0-1]"]\ncores = 32\ndisk_gib = 500\n[[groups]]\nhosts = ["b"]\ndisk_gib = 100.5')
    disk = assess_capacity(build_plan(hosts), hosts, 50_000).disk
    assert (disk.host, disk.bytes_per_hour) == ("b", 6_840_000_000)
    assert disk.duration_s == round(3600 * 100 * 2**30 / disk.bytes_per_hour)
    assert "the 100.5 GiB free on b last about 15 hours without an archive" in disk.describe()
    assert "and 8 years with an archive after 60 min" in disk.describe()


def test_forecast_uses_the_measured_bytes_and_the_time_before_archiving():
    config = build_plan(hosts := build_hosts(3, 32))
    free_bytes = {host.name: 36_000_000 + (512 << 20) for host in hosts}
    cost = measure_storage_cost({"stored_bytes": 2_000_000, "stored_remote_operations": 2000, "stored_programs": 400})

    def forecast_durations_s(after_s):
        disk = forecast_disk(config, free_bytes, 10, cost, ArchivePolicy("s3://bucket", after_s))
        return disk.duration_s, disk.archived_duration_s

    assert forecast_durations_s(7200) == (3600, 3600)
    assert forecast_durations_s(2000) == (3600, 2100 + 1500 * 5000 // BYTES_PER_ARCHIVED_PROGRAM)


@pytest.mark.parametrize("goodput", [0.01, 0.7, 33.333, 49_999.6])
def test_figures_of_a_disk_forecast_follow_from_each_other(goodput):
    config = build_plan(hosts := build_hosts(3, 32))
    disk = forecast_disk(config, {host.name: (1 << 44) + (512 << 20) for host in hosts}, goodput)
    assert disk.bytes_per_hour == 38 * 3600 * disk.goodput > 0
    assert disk.duration_s == round(3600 * (1 << 44) / disk.bytes_per_hour)


@pytest.mark.parametrize(("line", "expected"), [("", "set disk_gib"), ("disk_gib = 1000", "last about 6 days")])
def test_plan_command_prints_the_disk_forecast(tmp_path, line, expected):
    (path := tmp_path / "hosts.toml").write_text(f'hosts = ["a[0-2]"]\ncores = 32\n{line}')
    output = run_qlease("cluster", "plan", "--inventory", path, "--output", tmp_path / "plan", "--goodput", 50_000)
    assert "6.4 GiB per hour at 50,000" in output.stdout and expected in output.stdout


def test_shards_on_separate_hosts_divide_the_growth_of_their_coordinator():
    config = build_plan(hosts := build_hosts(60))
    disk = assess_capacity(config, hosts, 50_000).disk
    assert 6.84e9 / config.layout.shard_count <= disk.bytes_per_hour < 6.84e9 / 2
    assert disk.duration_s is None


def test_disk_below_the_minimum_is_a_problem_only_on_a_host_with_a_replica():
    hosts = [Host(f"c{index}", 32, 128, index, 100) for index in range(3)] + [Host("worker", 64, 256, None, 0.1)]
    assert assess_capacity(build_plan(hosts), hosts, 50_000).problems == []
    hosts[1] = hosts[1]._replace(disk_gib=0.25)
    (problem,) = assess_capacity(build_plan(hosts), hosts, 50_000).problems
    assert "disk_gib = 0.25 of c1 leaves nothing above min_free_disk_mib = 512" in problem


def test_plan_keeps_secrets_private_and_running_nodes_see_a_replaced_host(tmp_path):
    write_deployment(build_plan(build_hosts(3), "small"), tmp_path)
    for name in ("admin.token", "ca.key", "credentials/cluster.secret", "credentials/node.pem"):
        assert (tmp_path / name).stat().st_mode & 0o777 == 0o600
        assert (tmp_path / name).read_text().strip() not in (tmp_path / "cluster.json").read_text()
    addresses = AddressBook(tmp_path / "cluster.json")
    assert "catalog-c1" in replace_host(tmp_path, "host1", "spare")[0]
    assert addresses.resolve_address("catalog-c1")[0] == "spare"
    assert "host1" not in (tmp_path / "inventory.ini").read_text()
    with pytest.raises(InvalidInputError, match="already has nodes"):
        replace_host(tmp_path, "host0", "host2")
    with pytest.raises(InvalidInputError, match="not an empty directory"):
        write_deployment(read_config(tmp_path / "cluster.json"), tmp_path)


def test_sixty_hosts_keep_their_goodput_without_one_coordinator():
    hosts = build_hosts(60)
    report = assess_capacity(config := build_plan(hosts, goodput=75_000), hosts, 75_000)
    assert report.failover_goodput == report.estimated_goodput > 65_000
    rankings = map(config.layout.rank_ledger_replicas, range(20))
    assert len({tuple(map(get_coordinator, ranking[:2])) for ranking in rankings}) == 20
