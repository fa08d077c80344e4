"""The turnaround of the large programs of `service` if hosts cost nothing: only the kernels and the placement run.

Usage: python benchmarks/service_limits.py alone|one-controller|regions [--scale 0.75] [--duration 40]

`alone` runs each program on the idle testbed. Otherwise each starts at its arrival, with all of its operations leased.
"""

import argparse
import itertools
import math
import multiprocessing
from collections import Counter, defaultdict

import numpy as np

from qlease.compiler.pipeline import compile_submission
from qlease.devices.kernel import tables
from qlease.devices.kernel.loading import list_first_inputs, load_plan
from qlease.devices.kernel.scheduler import Scheduler
from qlease.devices.kernel.sharing import BackboneScheduler, RegionScheduler
from qlease.ledger.leader.run_plans import MAX_PARALLELISM, PARALLELISM_ALLOWANCE_NS
from qlease.model.slots import count_backbone_slots
from qlease.model.steps import run_steps
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.assignment import assign_devices
from qlease.protocol.layout import Layout
from qlease.protocol.reports import Lease, PartPlan, RunPlan
from qlease.scheduler.performance.load import Load
from qlease.scheduler.performance.network import Network
from qlease.scheduler.performance.route_model import RouteModel
from qlease.scheduler.placement.planner import load_policy, plan_program
from qlease.workloads.service import FULL_SCALE_TESTBED, ServiceStream

TICK_NS = 25 * MILLISECOND
TESTBED = Testbed(FULL_SCALE_TESTBED)


class Program:
    def __init__(self, job):
        compiled = compile_submission(job.submission, TESTBED)
        self.kind, self.arrival_ns = job.submission.name.rpartition("-")[0], round(job.at_s * SECOND)
        self.demand, self.graph, self.executions = compiled.demand, compiled.graph, compiled.executions


class Devices:
    """The backbone has no limit on its share of a link, and keeps a processor's slots until one tick after its runs."""

    def __init__(self, programs, region_count, has_regions):
        self.layout = layout = Layout(
            FULL_SCALE_TESTBED, *assign_devices(TESTBED, 5 * region_count + 1, True, region_count)
        )
        arguments = (TESTBED, layout.settings, layout.processor_workers)
        self.regions = {
            index: RegionScheduler(*arguments, index) for index in layout.regional_controllers * has_regions
        }
        self.kernels = {0: (BackboneScheduler if has_regions else Scheduler)(*arguments, 0), **self.regions}
        models = [
            RouteModel(TESTBED, layout.settings, 0, False, layout.processor_regions, r) for r in range(region_count)
        ]
        self.networks = list(map(Network, models))
        self.loads = list(map(Load, self.networks))
        self.programs, self.running, self.borrower_counts, self.time_ns = programs, {}, Counter(), 0
        # A remote operation has two ends, so each operation counts twice.
        self.missing_counts = np.array([2 * program.demand.operation_count for program in programs])
        self.ends_ns = np.zeros(len(programs), np.int64)

    def start_program(self, number):
        program, layout = self.programs[number], self.layout
        pinned, graph = program.demand.pinned_processors, program.graph
        region = min(layout.processor_regions[index] for index in pinned) if pinned else number % len(self.networks)
        network, load = self.networks[region], self.loads[region]
        placement, footprint = run_steps(
            plan_program(load_policy("load-aware"), network, program.demand, load, network.data_qubits)
        )
        parts = [PartPlan(index, part, []) for index, part in enumerate(graph.parts)]
        counts = (program.demand.operation_count // program.executions, program.executions)
        path_ns = memoryview(graph.rank_path_ns).cast("q")[0]
        plan = RunPlan(
            number, "", 0, *counts, path_ns, [], placement, parts, frame=graph.frame, has_frame=bool(graph.frame)
        )
        run, processors = load_plan(TESTBED, layout.settings, plan), placement.collect_processors()
        controller = layout.get_run_controller(processors) if self.regions else 0
        self.running[number] = controller, footprint, processors if self.regions and not controller else ()
        self._count_program(number, 1)
        allowance_ns = PARALLELISM_ALLOWANCE_NS * math.log(min(max(program.demand.parallelism, 1), MAX_PARALLELISM))
        run = run._replace(inputs=list_first_inputs(run.rows, run.edges))
        self.kernels[controller].start_run(run, Lease(number, 1 << 40, round(allowance_ns)), self.time_ns)

    def run_tick(self):
        self.time_ns += TICK_NS
        periods = self._advance_kernel(self.kernels[0], self.time_ns + 5 * MILLISECOND * bool(self.regions))
        first_bucket, slot_use = self.kernels[0].take_slot_use() if self.regions else (0, None)
        for controller, kernel in self.regions.items():
            processors = np.flatnonzero(np.equal(self.layout.processor_controllers, controller))
            kernel.add_periods(periods[np.take(self.layout.generator_workers, periods["link"]) == controller])
            kernel.add_slot_use(processors, first_bucket, slot_use[processors])
            kernel.are_slots_drained([index for index in processors if self.borrower_counts[index]])
            self._advance_kernel(kernel, self.time_ns)
        for number in [number for number in self.running if not self.missing_counts[number]]:
            self._count_program(number, -1)
            self.kernels[self.running.pop(number)[0]].stop_run(number)

    def _count_program(self, number, sign):
        _, footprint, lent_processors = self.running[number]
        for region in footprint.regions:
            self.loads[region].add_footprint(footprint, 1.0, sign)
        for index in lent_processors:
            self.borrower_counts[index] += sign
            if self.borrower_counts[index] == (sign > 0):
                slot_count = count_backbone_slots(TESTBED.processors[index].communication_qubits) * (sign > 0)
                self.regions[self.layout.processor_controllers[index]].set_backbone_slots(index, slot_count)

    def _advance_kernel(self, kernel, horizon_ns):
        """Return the periods that `kernel` announces."""
        periods = []
        while not periods or kernel.next_event_ns <= horizon_ns:
            kernel.advance(0, horizon_ns, 1 << 30)
            _, steps, local_rows, _, new_periods = kernel.take_schedule()
            periods.append(new_periods)
            counts = (steps["kind"] == tables.END_STEP) + 2 * (steps["kind"] == tables.LOCAL_STEP)
            np.subtract.at(self.missing_counts, steps["run"], counts)
            np.subtract.at(self.missing_counts, local_rows["run"], 2)
            np.maximum.at(self.ends_ns, steps["run"], np.maximum(steps["due_ns"], steps["finished_ns"]))
            np.maximum.at(self.ends_ns, local_rows["run"], local_rows["finished_ns"])
        kernel.skip_idle_time(horizon_ns)
        return np.concatenate(periods).view(tables.PERIOD_ROW)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=("alone", "one-controller", "regions"))
    parser.add_argument("--scale", type=float, default=0.75)
    parser.add_argument("--duration", type=float, default=40, help="the programs of its first fifth do not count")
    parser.add_argument("--regions", type=int, default=21)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    stream = ServiceStream(scale=arguments.scale, seed=arguments.seed, duration_s=arguments.duration)
    jobs = (job for job in itertools.chain.from_iterable(stream.iterate_chains()) if job.submission.name[:5] == "large")
    with multiprocessing.Pool() as pool:
        programs = list(pool.imap(Program, jobs, 20))
    devices, starts_ns = Devices(programs, arguments.regions, arguments.mode == "regions"), []
    for number, program in enumerate(programs):
        while devices.running if arguments.mode == "alone" else devices.time_ns < program.arrival_ns:
            devices.run_tick()
        starts_ns.append(devices.time_ns)
        devices.start_program(number)
    while devices.running:
        devices.run_tick()
    times_s = defaultdict(list)
    for program, start_ns, end_ns in zip(programs, starts_ns, devices.ends_ns, strict=True):
        for name in ("large", program.kind) if program.arrival_ns > arguments.duration * SECOND / 5 else ():
            times_s[name].append((end_ns - start_ns) / SECOND)
    print("Class: programs; median, 90% and 99% in seconds")
    for name, values in sorted(times_s.items()):
        print(f"{name}: {len(values)};", ", ".join(f"{value:.2f}" for value in np.quantile(values, (0.5, 0.9, 0.99))))


if __name__ == "__main__":
    main()
