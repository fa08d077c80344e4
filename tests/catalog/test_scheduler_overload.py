"""One scheduler on a modelled one-core host keeps its goodput under any offered load, and recovers from it."""

from functools import partial
from itertools import accumulate
from random import Random

import pytest

from qlease.model.errors import OverloadedError
from qlease.model.time_units import MICROSECOND, MILLISECOND, SECOND
from qlease.protocol.catalog_api import AdmitProgram
from qlease.protocol.ledger_api import PlaceProgram
from qlease.protocol.scheduler_choice import SchedulerChooser
from qlease.runtime.rpc.client import compute_probe_interval_ns
from qlease.verify.simulation.client import SimulatedClient
from qlease.verify.simulation.simulator import Core, NodeCosts
from tests.catalog.regions import RegionalCluster
from tests.scheduler.demands import build_demand

# A small program's decision on a one-core host with TLS, and a frame with the decoding of its request.
DECISION_NS = 3 * MILLISECOND
FRAME_COSTS = NodeCosts(packet_ns=0, socket_call_ns=250 * MICROSECOND, payload_ns=250 * MICROSECOND, wakeup_ns=0)
CAPACITY = SECOND / (DECISION_NS + 2 * FRAME_COSTS.socket_call_ns)
GATEWAY_COUNT = 64
ZIPF_WEIGHTS = list(accumulate(1 / rank for rank in range(1, 2001)))


class LoadedScheduler:
    """Every program is pinned to region 0. `outcomes` has the user, the wait and the refusal of each."""

    def __init__(self):
        self.cluster = cluster = RegionalCluster(
            data_qubit_count=4096, layout_fields={"gateway_count": GATEWAY_COUNT}, max_running_programs=8192
        )
        names = [f"gateway-{index}-c1" for index in range(GATEWAY_COUNT)]
        self._client = SimulatedClient(cluster.simulator, names, compute_probe_interval_ns(0, len(names)), 10 * SECOND)
        self.outcomes = []
        self._random = Random(1)
        self._choosers = [SchedulerChooser(lambda: cluster.time_ns / SECOND) for _ in cluster.layout.list_gateways()]
        host = cluster.simulator.hosts[cluster.find_scheduler(0)]
        host.core, host.costs = Core(), FRAME_COSTS
        admission = cluster.simulator.get_node(host.name).scheduler.admission
        admit_program = admission.admit_program

        def admit_slowly(*programs):
            host.process.local_time_ns += DECISION_NS
            return admit_program(*programs)

        admission.admit_program = admit_slowly

    def offer_load(self, load, duration_s, choose_user):
        """Return the outcomes that arrive during the time."""
        self.outcomes, end_ns = [], self.cluster.time_ns + duration_s * SECOND
        while self.cluster.time_ns < end_ns:
            self._client.start_task(self._submit_program(choose_user(self._random)))
            self.cluster.run_for(self._random.expovariate(load * CAPACITY))
        return self.outcomes

    async def _submit_program(self, user):
        cluster, refusal, start_ns = self.cluster, None, self.cluster.time_ns
        request = AdmitProgram(self._random.randbytes(12).hex(), user, build_demand((), pinned=(0,), qubit_count=1))
        call = partial(self._client.call, request=request, response_type=PlaceProgram | None)
        try:
            await self._random.choice(self._choosers).call_scheduler(call, cluster.layout, request)
        except OverloadedError as error:
            refusal = error
        self.outcomes.append((user, (cluster.time_ns - start_ns) / SECOND, refusal))


def choose_zipf_user(random):
    return f"user-{random.choices(range(len(ZIPF_WEIGHTS)), cum_weights=ZIPF_WEIGHTS)[0]}"


def choose_flooding_user(random):
    return "flood" if random.random() < 0.95 else f"light-{random.randrange(2000)}"


@pytest.mark.parametrize(
    ("load", "choose_user"), [(1.3, choose_zipf_user), (4, choose_zipf_user), (4, choose_flooding_user)]
)
def test_goodput_holds_under_overload_and_waits_recover(load, choose_user):
    scheduler = LoadedScheduler()
    node = scheduler.cluster.find_scheduler(0)
    scheduler.offer_load(load, 4, choose_user)
    outcomes = scheduler.offer_load(load, 3, choose_user)
    assert sum(refusal is None for _, _, refusal in outcomes) >= 0.8 * 3 * CAPACITY
    assert {(refusal.resource, refusal.retry_after_s) for _, _, refusal in outcomes if refusal} == {("queue", 1.0)}
    assert all(refusal is None and wait_s < 1 for user, wait_s, refusal in outcomes if user.startswith("light"))
    scheduler.offer_load(0.5, 2, choose_user)
    assert all(refusal is None and wait_s < 0.2 for _, wait_s, refusal in scheduler.offer_load(0.5, 1, choose_user))
    assert scheduler.cluster.find_scheduler(0) == node
