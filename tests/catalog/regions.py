"""A simulated line of processors, three in each region, with a scheduler for each."""

from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.catalog_api import CreateUser, User
from qlease.protocol.tokens import hash_token
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.scheduling_monitor import SchedulingMonitor
from tests.verify.harness import build_line_testbed

DATA_QUBIT_COUNT = 4


class RegionalCluster(SimulatedCluster):
    def __init__(
        self,
        region_count=2,
        coordinator_count=1,
        shard_count=1,
        create_gateway=None,
        data_qubit_count=DATA_QUBIT_COUNT,
        overrides=(),
        layout_fields=(),
        **settings,
    ):
        spec = build_line_testbed(3 * region_count, data_qubits=data_qubit_count, processor_overrides=overrides)
        fields = {"coordinator_count": coordinator_count, "shard_count": shard_count, "settings": Settings(**settings)}
        fields.update(layout_fields)
        layout = build_layout(spec, 1 + 2 * region_count, True, region_count, has_regional_schedulers=True, **fields)
        assert layout.processor_regions == tuple(index // 3 for index in range(3 * region_count))
        super().__init__(layout, create_gateway=create_gateway)
        self.monitor = SchedulingMonitor(self)
        self.run_for(2)

    def run_for(self, duration_s):
        self.simulator.run_for(round(duration_s * SECOND))

    def create_user(self, name, **fields):
        self.call(self.groups[0], CreateUser(User(name, **fields), hash_token(name)), User)

    def find_scheduler(self, region):
        """Return the name of the node that the catalog has assigned `region` to."""
        return self.get_state().regions.assignments.owners[region].node

    def get_state(self):
        return self.simulator.get_node(self.find_leader(self.groups[0])).state

    def get_dispatcher(self, region):
        return self.simulator.get_node(self.find_scheduler(region)).scheduler.reconciler.dispatcher

    def submit_now(self, submission, user="ada", **options):
        """Return the job once it is accepted or refused."""
        job = self.submit(submission, user, **options)
        assert self.simulator.wait_until(lambda: job.refusal or job.status, 10 * SECOND, MILLISECOND)
        return job

    def finish_programs(self, timeout_s=120):
        """Return the time that each accepted program took."""
        assert self.run_until_done(timeout_s * SECOND)
        assert self.monitor.check_after_programs() == []
        statuses = [job.status for job in self.jobs if job.status]
        assert [status.error for status in statuses if status.state != "completed"] == []
        return [status.finished_at - status.submitted_at for status in statuses]


def build_program(processors, duration_s=0.0, width=DATA_QUBIT_COUNT, pinned=True, **fields):
    """Return a chain over `processors` that takes `width` data qubits of each, and commits every 100 ms."""
    parts = range(len(processors))
    registers = "".join(f"qubit[{width}] q{part};" for part in parts)
    layer = "".join(f"cx q{part}[0], q{part + 1}[0];" for part in parts[:-1])
    body = "".join(f"x q{part};" for part in parts) + layer + f"delay[100ms] q0[0]; {layer}" * round(10 * duration_s)
    partition = tuple(processor for processor in processors for _ in range(width))
    source = f'OPENQASM 3; include "stdgates.inc"; {registers} {body}'
    return Submission(source, partition=partition, pinned=pinned, shots=0, optimize=False, **fields)
