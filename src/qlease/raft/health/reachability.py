"""Probes the nodes that a service depends on, so that `choose_leader` can compare what each replica reaches."""

from collections.abc import Mapping
from functools import partial
from typing import Any, Protocol

from qlease.model.errors import QleaseError
from qlease.raft.health.monitor import MAX_SUSPECT_COUNT, RETRY_FACTOR
from qlease.raft.replica import Replica
from qlease.runtime.rpc.client import RequestClient
from qlease.storage.job_queue import NEVER


class Dependent(Protocol):
    def get_probe_requests(self) -> Mapping[str, object]:
        """Return, for each node that a leader must reach, a request that the node answers."""

    def list_suspect_nodes(self) -> list[str]:
        """Return the dependencies that this leader needs now and does not hear from."""


class ReachabilityMonitor:
    """A leader starts a survey for new suspects, and repeats it for lasting ones. Every replica probes them.

    A node is a suspect once the service has listed it for `min_suspicion_ns`.
    """

    def __init__(self, replica: Replica, service: Dependent) -> None:
        self.client = RequestClient(replica.environment)
        self.min_suspicion_ns = 0
        self._listed_since_ns: dict[str, int] = {}
        self._replica = replica
        self._service = service
        self._check_due_ns = self._probe_due_ns = self._retry_due_ns = self._suspicion_end_ns = 0
        self._surveyed_nodes: set[str] = set()

    def advance(self) -> int:
        replica, now_ns = self._replica, self._replica.environment.read_clock()
        if replica.is_leader and now_ns >= self._check_due_ns:
            self._check_due_ns = now_ns + replica.election_timeout_ns
            self._check_suspects(now_ns)
        due_ns = self._check_due_ns if replica.is_leader else NEVER
        if replica.health.is_surveying and not all(replica.health.probed_nodes.values()):
            if now_ns >= self._probe_due_ns:
                self._probe_due_ns = now_ns + replica.resend_interval_ns
                self._send_probes()
            due_ns = min(due_ns, self._probe_due_ns)
        return min(due_ns, self.client.advance())

    def record_forwarded_request(self) -> None:
        """A caller cannot reach this leader, so its dependencies are suspects even if it needs none of them now."""
        replica = self._replica
        self._suspicion_end_ns = replica.environment.read_clock() + RETRY_FACTOR * replica.election_timeout_ns

    def _check_suspects(self, now_ns: int) -> None:
        replica, listed_nodes = self._replica, self._service.list_suspect_nodes()
        self._listed_since_ns = {node: self._listed_since_ns.get(node, now_ns) for node in listed_nodes}
        suspects = [node for node in listed_nodes if now_ns - self._listed_since_ns[node] >= self.min_suspicion_ns]
        if not suspects and now_ns < self._suspicion_end_ns:
            suspects = list(self._service.get_probe_requests())
        if now_ns >= self._retry_due_ns or not suspects:
            self._surveyed_nodes.clear()
        if nodes := [node for node in suspects if node not in self._surveyed_nodes]:
            self._surveyed_nodes, self._retry_due_ns = (
                set(suspects),
                now_ns + RETRY_FACTOR * replica.election_timeout_ns,
            )
            replica.health.request_survey()
            sample = replica.environment.random.sample(nodes, min(len(nodes), MAX_SUSPECT_COUNT))
            replica.health.probed_nodes |= dict.fromkeys(sample, False)

    def _send_probes(self) -> None:
        """Repeat every probe without an answer, so that a lossy path does not count as a cut."""
        results, requests = self._replica.health.probed_nodes, self._service.get_probe_requests()
        for node in [node for node, is_reached in results.items() if not is_reached]:
            if node in requests:
                timeout_ns = self._replica.election_timeout_ns
                self.client.call([node], requests[node], Any, partial(self._record_result, node), timeout_ns)
            else:
                # A node that has left the cluster counts against no replica.
                results[node] = True

    def _record_result(self, node: str, result: object) -> None:
        if not isinstance(result, QleaseError):
            self._replica.health.probed_nodes[node] = True
