"""Runs the tasks of deploy.yml that follow the start of the nodes, with loopback addresses as hosts."""

import contextlib
import os
import shutil
import subprocess
import sys

import pytest
import yaml

from qlease.cluster.config import list_replicas
from qlease.cluster.group_markers import ALL_GROUPS_MARKER, MARKER_DIRECTORY
from qlease.cluster.identity import get_cluster_id
from qlease.cluster.launcher import open_cluster
from tests.cluster.test_deployment import remove_voter_records, run_host, write_plan  # noqa: F401

pytestmark = pytest.mark.cluster


def run_final_tasks(tmp_path, config_directory, *options):
    """Return the finished process, and whether it has marked the plan."""
    plan = tmp_path / "plan"
    text = (plan / "deploy.yml").read_text().replace("/opt/qlease/bin/python", sys.executable)
    [play] = yaml.safe_load(text.replace("/etc/qlease", str(config_directory)))
    start_index = [task["name"] for task in play["tasks"]].index("Start the nodes")
    variables = {"ansible_python_interpreter": sys.executable, "qlease_start_timeout_s": 1}
    play |= {"tasks": play["tasks"][start_index + 1 :], "become": False, "connection": "local", "vars": variables}
    (plan / "final.yml").write_text(yaml.safe_dump([play]))
    directories = dict.fromkeys(["ANSIBLE_HOME", "ANSIBLE_REMOTE_TMP"], str(tmp_path / "ansible"))
    result = subprocess.run(
        [sys.executable, "-m", "ansible.cli.playbook", "-i", "inventory.ini", "final.yml", *options],
        cwd=plan,
        env=os.environ | directories | {"LC_ALL": "C.UTF-8"},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        check=False,
    )
    return result, (plan / MARKER_DIRECTORY / ALL_GROUPS_MARKER).exists()


def test_plan_is_marked_as_founded_only_once_its_replicas_have_data(tmp_path):
    hosts = write_plan(tmp_path, "--no-tls")["hosts"]
    config_directory = shutil.copytree(tmp_path / "plan", tmp_path / "hosts/plan")
    (config_directory / MARKER_DIRECTORY).mkdir(exist_ok=True)
    for group in ("catalog", "ledger-0"):
        (config_directory / MARKER_DIRECTORY / f"0123456789abcdef-{group}").touch()
    cluster = open_cluster(config_directory)
    (catalog_marker := config_directory / MARKER_DIRECTORY / f"{get_cluster_id(cluster.config)}-catalog").touch()
    result, is_marked = run_final_tasks(tmp_path, config_directory)
    catalog_marker.unlink()
    assert not is_marked
    assert result.returncode and "have stored no data of this plan" in result.stdout
    with contextlib.ExitStack() as stack:
        for host in hosts:
            stack.enter_context(run_host(tmp_path / "hosts", host))
        cluster.wait_until_ready(list_replicas(cluster.layout))
        result, is_marked = run_final_tasks(tmp_path, config_directory)
    assert (result.returncode, is_marked) == (0, True), result.stdout


@pytest.mark.parametrize("is_old_plan", [False, True])
def test_partial_deployment_or_plan_of_an_earlier_release_succeeds_without_a_marker(tmp_path, is_old_plan):
    hosts = list(write_plan(tmp_path, "--no-tls")["hosts"])
    if is_old_plan:
        open_cluster(tmp_path / "plan").directory.marker_support_file.unlink()
    result, is_marked = run_final_tasks(tmp_path, tmp_path / "plan", "--limit", "all" if is_old_plan else hosts[0])
    assert (result.returncode, is_marked) == (0, False), result.stdout
