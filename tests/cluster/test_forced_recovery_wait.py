"""Which silent replicas of other hosts a forced recovery waits for."""

import contextlib
import socket
from types import SimpleNamespace

import pytest

from qlease.cluster.backup import forced_recovery
from qlease.cluster.config import LOOPBACK_HOST, Address
from qlease.model.errors import ConflictError

STATUS = SimpleNamespace(has_leader=False)


@pytest.mark.parametrize(
    ("is_listening", "timeout_s", "expected_names"), [(True, 30, {"c0", "c1"}), (True, 0, None), (False, 30, {"c1"})]
)
def test_replica_that_misses_queries_is_awaited_while_it_listens(monkeypatch, is_listening, timeout_s, expected_names):
    monkeypatch.setattr(forced_recovery, "START_TIMEOUT_S", timeout_s)
    responses = iter([{"c1": STATUS}, {"c1": STATUS}, {"c0": STATUS, "c1": STATUS}])
    with socket.socket() as server:
        server.bind((LOOPBACK_HOST, 0))
        if is_listening:
            server.listen()
        cluster = SimpleNamespace(
            config=SimpleNamespace(addresses={"c0": Address(*server.getsockname())}),
            query_recovery_statuses=lambda names: next(responses),
            query_wait_reasons=lambda names: {},
            get_processes=dict,
        )
        with contextlib.nullcontext() if expected_names else pytest.raises(ConflictError, match="c0 runs but"):
            assert forced_recovery._wait_for_running_replicas(cluster, ["c0", "c1"]).keys() == expected_names
