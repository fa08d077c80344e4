"""Every script in `benchmarks/` runs at its smallest size. No figure is checked."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from qlease.cluster.launcher import ClusterOptions, start_cluster
from qlease.model.testbed import BUILT_IN_TESTBEDS

ROOT = Path(__file__).parents[2]
SHORT_PROGRAMS = "--min-operations 200 --max-operations 300"
# By script: its arguments, and text that it prints.
SIMULATED_SCRIPTS = {
    "catalog_load": ("--rate 5 --shards 2 --warm-up 2 --window 1", "link load"),
    "connections": ("16 --seconds 1", "busy peers"),
    "placement_bound": ("adjacent --programs 4", "/s"),
    "sampling": ("examples/bell.qasm", "| bell |"),
    "service_limits": ("regions --scale 0.01 --duration 2", "median"),
    "simulated_goodput": (
        "adjacent --one-core --testbed small --workers 2 --programs 4 --warm-up 0.1 --duration 0.1 --stall-rate 1",
        "frames per operation",
    ),
    "simulated_load": ("adjacent --grid 2 4 --running 4 --warmup 0.5 --duration 2.5 --load 0.3", "goodput"),
    "simulated_shards": (
        "--testbed small --scale 0.005 --workers 2 --regions 1 --shards 2 --warm-up 1 --duration 1",
        "for each leader",
    ),
    "stored_bytes": ("small --count 3 --deletions 10", "bytes_per_program"),
    "worker_steps": ("many-routes", "longest steps"),
}
SCRIPTS_WITH_OWN_CLUSTER = {
    "alone": ("wide", "in all"),
    "isolation": ("none --testbed small --duration 1", "p99"),
    "role_costs": ("bell --rate 5 --warm-up 0 --window 1", "| ledger_leader |"),
    "run_matrix": (
        f"adjacent-turnaround --window 1 --duration 2 --warm-up 1 --rate 5 --testbed small {SHORT_PROGRAMS}",
        "wait_s=",
    ),
    "small_programs": ("--family bell --duration 0.2 --clients 2 --testbed small --coordinators 3", "| bell |"),
}
SCRIPTS_WITH_GIVEN_CLUSTER = {
    "algorithms": ("examples/bell.qasm --processors 2 --repeats 1", "bell"),
    "optimizer_steps": ("--count 1 --terms 3", "| molecule | Aer |"),
    "batches": ("--points 2 --qubits 2 --layers 1", "aer:"),
    "dashboards": ("{directory} --dashboards 2 --concurrency 1 --seconds 1 --repeats 1", "2 dashboards:"),
    "storage": ("fill {directory} --count 2 --concurrency 2", "file_mib"),
}
# The first two run for minutes, so their test ends at the first line. `heavy_users` is a module of `isolation`.
# `online_changes` runs for minutes too, and `next_release` is its module.
# `simqn_peer` needs SimQN. `ssh_deployment` needs root and an SSH server, and `systemctl` is its module.
OTHER_SCRIPTS = {"memory", "operations", "heavy_users", "online_changes", "next_release"}
OTHER_SCRIPTS |= {"simqn_peer", "ssh_deployment", "systemctl", "host_times", "time_breakdown"}


def start_script(name, arguments, environment=None):
    command = [sys.executable, f"benchmarks/{name}.py", *arguments.split()]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    return subprocess.Popen(command, cwd=ROOT, env=os.environ | (environment or {}), text=True, **pipes)


def check_script(name, arguments, expected_text, environment=None):
    with start_script(name, arguments, environment) as process:
        output, errors = process.communicate()
    # `isolation` exits with 1 if the machine is too slow for its limits on latency.
    assert process.returncode in ((0, 1) if name == "isolation" else (0,)) and "Traceback" not in errors, (
        output + errors
    )
    assert expected_text in output


def test_every_script_is_listed():
    listed = {*SIMULATED_SCRIPTS, *SCRIPTS_WITH_OWN_CLUSTER, *SCRIPTS_WITH_GIVEN_CLUSTER, *OTHER_SCRIPTS}
    assert {path.stem for path in (ROOT / "benchmarks").glob("*.py")} == listed


@pytest.mark.parametrize("name", SIMULATED_SCRIPTS)
def test_simulated_script_runs(name):
    check_script(name, *SIMULATED_SCRIPTS[name])


@pytest.mark.cluster
@pytest.mark.parametrize("name", SCRIPTS_WITH_OWN_CLUSTER)
def test_script_runs_its_own_cluster(name):
    check_script(name, *SCRIPTS_WITH_OWN_CLUSTER[name])


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ClusterOptions(testbed=BUILT_IN_TESTBEDS["small"], coordinator_count=3, is_owned=True)
    with start_cluster(tmp_path_factory.mktemp("cluster"), options) as handle:
        yield handle


@pytest.mark.cluster
@pytest.mark.parametrize("name", SCRIPTS_WITH_GIVEN_CLUSTER)
def test_script_runs_on_a_given_cluster(cluster, name):
    arguments, expected_text = SCRIPTS_WITH_GIVEN_CLUSTER[name]
    environment = {"QLEASE_URL": ",".join(cluster.urls), "QLEASE_TOKEN": cluster.admin_token}
    check_script(name, arguments.format(directory=cluster.data_directory), expected_text, environment)


@pytest.mark.cluster
@pytest.mark.parametrize(("name", "expected_text"), [("memory", "'ledger'"), ("operations", "quota")])
def test_long_script_prints_its_first_result(cluster, name, expected_text):
    with start_script(name, str(cluster.data_directory) if name == "memory" else "") as process:
        first_line = process.stdout.readline()
        process.send_signal(signal.SIGINT)
        errors = process.communicate()[1]
    assert expected_text in first_line, errors


@pytest.mark.cluster
def test_time_breakdown_reports_the_programs_and_the_host_of_a_run(cluster, tmp_path):
    record_path, host_path = tmp_path / "run.record", tmp_path / "127.0.0.1.jsonl"
    environment = os.environ | {"QLEASE_URL": ",".join(cluster.urls), "QLEASE_TOKEN": cluster.admin_token}
    options = f"adjacent --testbed small --duration 4 --warm-up 0.5 --rate 5 {SHORT_PROGRAMS} --save {record_path}"
    with start_script("host_times", "") as meter:
        subprocess.run([sys.executable, "-m", "qlease", "bench", *options.split()], env=environment, check=True)
        meter.terminate()
        host_path.write_text(meter.communicate()[0])
    arguments = f"{cluster.data_directory}/cluster.json --records {record_path} --hosts {host_path}"
    check_script("time_breakdown", arguments, "| The least that physics allows for it |")
    check_script("time_breakdown", arguments, "shard leader | 1 |")
