"""A deployment's backup restores although hosts or coordinators were changed before or after it."""

import itertools
import json
import os
import shutil
from types import SimpleNamespace

import pytest

from qlease.cluster.launcher import open_cluster
from qlease.protocol.layout import get_coordinator
from tests.cluster.harness import read_counts, run_circuit
from tests.promises.changes.campaign import Campaign

pytestmark = pytest.mark.cluster


class SpreadCampaign(Campaign):
    """Each coordinator has its catalog replica and its shard's on different hosts."""

    def write_inventory(self, path):
        hosts = list(itertools.islice(self.deployment.unused_hosts, 7))
        path.write_text(f"hosts = {json.dumps(hosts)}\ncores = 1\nmemory_gib = 8\n")
        return hosts

    def list_plan_options(self):
        return ["--coordinators", 3, "--shards", 1, "--workers", 1, "--spares", 0, "--no-regional-schedulers"]


@pytest.fixture
def campaign(tmp_path, monkeypatch, request):
    monkeypatch.delenv("QLEASE_TEST_S3", raising=False)
    subnet = f"127.1.{os.environ.get('PYTEST_XDIST_WORKER', 'gw0').removeprefix('gw')}"
    options = SimpleNamespace(seed=1, directory=tmp_path, subnet=subnet, regions=False, time_scale=5, stored_mib=0)
    deployment = (campaign := getattr(request, "param", Campaign)(options)).deployment
    try:
        campaign.start_deployment()
        yield campaign
    finally:
        deployment.kill_hosts(list(deployment.supervisors))
        deployment.remove_voter_records()


def replace_host(campaign, coordinator):
    host = campaign.list_coordinator_hosts()[coordinator]
    campaign.add_host(coordinator)
    campaign.remove_host(host)
    campaign.deployment.stop_hosts([host])


def back_up_coordinator(campaign, coordinator, prefix="backup"):
    """Return the backup of each host."""
    config, root = campaign.deployment.open_plan().config, campaign.deployment.root
    names = [name for name in config.layout.list_replicas() if get_coordinator(name) == coordinator]
    backups = {host: root / f"{prefix}-{host}" for host in (config.addresses[name].host for name in reversed(names))}
    for host, path in backups.items():
        campaign.run_command("backup", path, host=host)
    return backups


def restore_backups(campaign, backups):
    """Follow the manual: empty every host, restore each backup on the host for its replicas, and deploy the plan."""
    deployment = campaign.deployment
    deployment.stop_hosts(hosts := list(deployment.supervisors))
    for host in hosts:
        shutil.rmtree(deployment.root / host)
    for old_host, path in backups.items():
        host = open_cluster(deployment.plan_directory).config.addresses[next(path.glob("nodes/*")).name].host
        campaign.run_command("restore", path, "--host", old_host, host=host)
    deployment.deploy_files(hosts)
    deployment.start_hosts(hosts)


@pytest.mark.parametrize(("earlier_coordinators", "later_coordinators"), [((), (0, 1, 2)), ((1,), (1,))])
def test_backup_restores_with_the_present_plan_after_hosts_were_removed(
    campaign, earlier_coordinators, later_coordinators
):
    deployment = campaign.deployment
    program_id = run_circuit(deployment.open_plan())
    for coordinator in earlier_coordinators:
        replace_host(campaign, coordinator)
    backups = back_up_coordinator(campaign, 0)
    for coordinator in later_coordinators:
        replace_host(campaign, coordinator)
    restore_backups(campaign, backups)
    campaign.wait_until_settled()
    assert read_counts(deployment.open_plan(), program_id) == {"11": 10}
    assert set(campaign.list_coordinator_hosts()) <= deployment.supervisors.keys()
    replace_host(campaign, 1)
    run_circuit(deployment.open_plan())


@pytest.mark.parametrize("campaign", [SpreadCampaign], indirect=True)
def test_backups_around_an_added_shard_restore_only_if_that_of_the_catalog_is_the_later(campaign):
    deployment = campaign.deployment
    program_id = run_circuit(deployment.open_plan())
    earlier = back_up_coordinator(campaign, 2)
    campaign.resize_cluster("--shards", 2)
    later = back_up_coordinator(campaign, 2, "later")
    shard_host, catalog_host = earlier
    assert deployment.open_plan().config.addresses["ledger-1-c2"].host == catalog_host

    restore_backups(campaign, {shard_host: later[shard_host], catalog_host: earlier[catalog_host]})

    def find_blocker():
        _, output = deployment.run_command("cluster", "status", "--data-dir", deployment.plan_directory)
        return "the backup of ledger-0-c2 has a change of the shards" not in output and output

    campaign.wait_until(find_blocker)

    restore_backups(campaign, {shard_host: earlier[shard_host], catalog_host: later[catalog_host]})
    campaign.wait_until_settled()
    assert deployment.open_plan().layout.shard_count == 2
    for item in (program_id, run_circuit(deployment.open_plan())):
        assert read_counts(deployment.open_plan(), item) == {"11": 10}
