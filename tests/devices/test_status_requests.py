"""Every replica of every shard probes a late worker, so its answers must be cheap."""

from qlease.devices.worker import Worker
from qlease.protocol.ledger_api import GetWorkerStatus
from qlease.runtime.rpc.requests import encode_request
from tests.verify.harness import create_cluster


def test_requests_of_one_turn_share_a_status(monkeypatch):
    cluster, statuses, get_status = create_cluster(), [], Worker.get_status
    monkeypatch.setattr(Worker, "get_status", lambda worker: statuses.append(get_status(worker)) or statuses[-1])
    worker = cluster.simulator.get_node("worker-0")
    for turn_count in (1, 2):
        for request_id in range(100):
            worker.handle_message("ledger-0-c0", encode_request(request_id, GetWorkerStatus()))
        assert len(statuses) == turn_count
        worker.advance()
