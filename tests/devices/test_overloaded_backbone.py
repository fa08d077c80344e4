"""A backbone with too little CPU time only slows the programs that span regions. All times are virtual."""

from random import Random
from typing import NamedTuple

from qlease.compiler.pipeline import compile_submission
from qlease.devices.kernel.sharing import BackboneScheduler
from qlease.model.settings import Settings
from qlease.model.testbed import TestbedSpec, build_grid_links
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.verify.circuits import generate_mirror_program
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout

# With these costs, the backbone completes about this many programs per second.
HERALD_COST_NS, LOAD_COST_NS = 3 * MILLISECOND, 20 * MILLISECOND
PROGRAM_RATE = 14


class Sample(NamedTuple):
    completion_rate: float
    max_turnaround_s: float


class SlowBackbone:
    def __init__(self, monkeypatch):
        settings = Settings(max_queued_programs=10, adaptive_running_limit=False)
        fields = {"coordinator_count": 1, "settings": settings, "has_regional_schedulers": True}
        layout = build_layout(TestbedSpec(48, build_grid_links(6, 8)), 5, region_count=2, **fields)
        self.cluster = cluster = SimulatedCluster(layout)
        regions = layout.processor_regions
        links = [tuple(ends) for ends in layout.testbed.links if regions[ends[0]] != regions[ends[1]]]
        self._programs = [generate_mirror_program(Random(1), ends * 2, 20, pinned=True) for ends in links]
        self._compiled = [compile_submission(item.submission, cluster.testbed) for item in self._programs]
        self._charge_calls(monkeypatch, "take_schedule", lambda schedule: HERALD_COST_NS * len(schedule.heralds))
        self._charge_calls(monkeypatch, "load_run", lambda _: LOAD_COST_NS)
        cluster.run_until(SECOND)

    def offer_load(self, factor, duration_s):
        """The turnaround is that of the programs which arrive and complete in this time."""
        cluster, jobs, done_count = self.cluster, [], self._count_completed()
        for index in range(count := round(factor * PROGRAM_RATE * duration_s)):
            at_ns, number = cluster.time_ns + index * duration_s * SECOND // count, index % len(self._programs)
            expected = self._programs[number].expected
            jobs.append(cluster.submit(self._compiled[number], f"user-{index % 20}", at_ns=at_ns, expected=expected))
        cluster.simulator.run_for(duration_s * SECOND)
        statuses = [job.status for job in jobs if job.status and job.status.finished_at]
        turnarounds_s = [status.finished_at - status.submitted_at for status in statuses]
        return Sample((self._count_completed() - done_count) / duration_s, max(turnarounds_s, default=duration_s))

    def _count_completed(self):
        return sum(job.is_done and not job.refusal for job in self.cluster.jobs)

    def _charge_calls(self, monkeypatch, method_name, compute_cost_ns):
        method = getattr(BackboneScheduler, method_name)

        def call_slowly(*arguments):
            result = method(*arguments)
            self.cluster.simulator.hosts["worker-0"].process.local_time_ns += compute_cost_ns(result)
            return result

        monkeypatch.setattr(BackboneScheduler, method_name, call_slowly)


def test_goodput_holds_at_four_times_the_capacity_and_the_excess_is_refused(monkeypatch):
    backbone = SlowBackbone(monkeypatch)
    cluster = backbone.cluster
    backbone.offer_load(4, 2)
    assert backbone.offer_load(4, 3).completion_rate > 0.8 * PROGRAM_RATE
    backbone.offer_load(0.5, 4)
    assert backbone.offer_load(0.5, 1).max_turnaround_s < 0.5
    assert cluster.run_until_done(5 * SECOND)
    assert {job.refusal.resource for job in cluster.jobs if job.refusal} == {"worker CPU"}
    assert all(list(job.status.counts) == [job.expected] for job in cluster.jobs if not job.refusal)
    assert cluster.get_cluster_status().counters["rollbacks"] == 0
