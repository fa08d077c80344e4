"""A cluster file whose fixed values were edited is refused before a node acts on it."""

import json
import os

import msgspec
import pytest

from qlease.cluster.config import Address, list_node_names, read_config, write_config
from qlease.cluster.deployment.files import exec_host_supervisor, write_deployment
from qlease.cluster.launcher import start_cluster
from qlease.cluster.options import build_local_config
from qlease.model.errors import InvalidInputError
from qlease.protocol.layout_history import compute_fingerprints
from qlease.runtime.network.framing import ProtocolError
from qlease.runtime.network.handshake import MAX_HANDSHAKE_BYTES, Handshake
from tests.cluster.harness import CIRCUIT, OPTIONS, connect, read_files, run_qlease

HOST = "127.0.0.1"


class SupervisorStartedError(Exception):
    pass


def edit_layout(path, section, **values):
    document = json.loads(path.read_text())
    (document["layout"][section] if section else document["layout"]).update(values)
    path.write_text(json.dumps(document))


@pytest.fixture
def plan_file(tmp_path):
    config = build_local_config(OPTIONS, 2)
    addresses = {name: Address(HOST, 1, 2) for name in list_node_names(config.layout)}
    write_deployment(msgspec.structs.replace(config, is_local=False, addresses=addresses), tmp_path / "plan")
    return tmp_path / "plan/cluster.json"


@pytest.fixture
def start_host(plan_file, tmp_path, monkeypatch):
    """Return a function that runs `qlease node` up to the start of its supervisor."""

    def raise_started(*_):
        raise SupervisorStartedError

    def start():
        with pytest.raises(SupervisorStartedError):
            exec_host_supervisor(plan_file.parent, tmp_path / "host", HOST, restart=True)

    monkeypatch.setattr(os, "execve", raise_started)
    return start


@pytest.mark.parametrize(
    ("section", "values", "message"),
    [
        ("testbed", {"initial_fidelity": 0.8}, "layout.testbed.initial_fidelity is 0.8, not 0.99. "),
        ("testbed", {"pair_lifetime_ms": 9, "t1_ms": 5}, "lifetime_ms is 9.0, not 40.0; layout.testbed.t1_ms is 5.0"),
        ("settings", {"lease_window": 7}, "layout.settings.lease_window is 7, not 2048"),
        ("settings", {"policy": "greedy"}, 'layout.settings.policy is "greedy", not "reserve-ahead"'),
        (None, {"processor_workers": [0] * 8}, "layout.processor_workers is [0,0,0,0,0,0,0,0], not"),
    ],
)
def test_new_host_refuses_an_edited_plan(plan_file, start_host, tmp_path, section, values, message):
    edit_layout(plan_file, section, **values)
    with pytest.raises(InvalidInputError, match="Undo the edit") as caught:
        start_host()
    assert message in caught.value.message and str(plan_file) in caught.value.message
    assert not (tmp_path / "host").exists()


def test_mutable_setting_may_be_edited(plan_file, start_host):
    start_host()
    edit_layout(plan_file, "settings", max_running_programs=7)
    start_host()


def test_host_adopts_the_plan_of_an_earlier_release_at_its_first_start(plan_file, start_host):
    write_config(msgspec.structs.replace(read_config(plan_file), layout_seal=None), plan_file)
    edit_layout(plan_file, "testbed", initial_fidelity=0.9)
    start_host()
    start_host()
    edit_layout(plan_file, "testbed", initial_fidelity=0.8)
    with pytest.raises(InvalidInputError, match=r"initial_fidelity is 0\.8, not 0\.9\."):
        start_host()


def test_nodes_with_different_files_do_not_connect_but_commands_do(plan_file):
    def send_hello(dialer_fingerprints):
        dialer = Handshake(b"secret", "worker-0", "catalog-c0", layout_fingerprints=dialer_fingerprints)
        acceptor = Handshake(b"secret", "catalog-c0", layout_fingerprints=fingerprints)
        challenge = acceptor.handle_payload(dialer.create_hello())
        assert len(challenge) < MAX_HANDSHAKE_BYTES - 512
        acceptor.handle_payload(dialer.handle_payload(challenge))
        return acceptor.is_complete

    fingerprints = compute_fingerprints(read_config(plan_file).layout)
    edit_layout(plan_file, "settings", trace=True)
    assert send_hello(compute_fingerprints(read_config(plan_file).layout)) and send_hello(None)
    edit_layout(plan_file, "testbed", readout_error=0.1)
    with pytest.raises(ProtocolError, match=r"that of catalog-c0 differs in layout\.testbed\.readout_error$"):
        send_hello(compute_fingerprints(read_config(plan_file).layout))


@pytest.mark.cluster
def test_single_machine_refuses_an_edit_and_serves_the_same_record_after_it_is_undone(tmp_path):
    with start_cluster(tmp_path, OPTIONS) as cluster, connect(cluster) as client:
        job = client.submit(CIRCUIT, partition=[0, 1])
        expected_status, expected_results = job.wait(), list(job.stream_results())
    edit_layout(tmp_path / "cluster.json", "testbed", initial_fidelity=0.8)
    files = read_files(tmp_path)
    completed = run_qlease("cluster", "up", "--data-dir", tmp_path, expected_status=2)
    assert "layout.testbed.initial_fidelity is 0.8, not 0.99" in completed.stderr
    assert read_files(tmp_path) == files
    edit_layout(tmp_path / "cluster.json", "testbed", initial_fidelity=0.99)
    with start_cluster(tmp_path, OPTIONS) as cluster, connect(cluster) as client:
        job = client.get_job(job.id)
        assert (job.wait(), list(job.stream_results())) == (expected_status, expected_results)
