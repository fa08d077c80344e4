"""Compares admission's chance of success with the kernel's, on idle lines, at the tightest limit that is admitted.

Run this module with a first seed and an end seed to list the routes that the kernel finds much harder.
"""

import sys
from concurrent.futures import ProcessPoolExecutor
from random import Random

from msgspec.structs import replace

from qlease.compiler.pipeline import compile_submission
from qlease.devices.kernel import tables
from qlease.devices.kernel.loading import list_first_inputs, load_plan
from qlease.devices.kernel.scheduler import Scheduler
from qlease.model.program import Placement, RunOptions
from qlease.model.purification import extract_pair_noise
from qlease.model.settings import Settings
from qlease.model.swapping import choose_swapping
from qlease.model.testbed import LinkOverride, ProcessorOverride, Testbed
from qlease.protocol.report_codec import RowKind
from qlease.protocol.reports import Lease, PartPlan, RunPlan
from qlease.scheduler.performance.route_model import RouteModel
from tests.purification.harness import build_line, build_submission

SUCCESS_COUNT = 30
# The kernel may need this many times the attempts that admission expects.
MAX_ATTEMPT_RATIO = 4


def get_profile(model, options):
    noise = extract_pair_noise(model.testbed) if options.may_purify else None
    route = tuple(range(len(model.testbed.processors)))
    return model.get_profile(route, choose_swapping(model.testbed, model.settings, options, noise))


def tighten_option(model, options, name, loose, tight):
    """Return `options` with the admitted value of `name` that is nearest to `tight`."""
    for _ in range(16):
        value = (loose + tight) / 2
        is_usable = get_profile(model, replace(options, **{name: value})).is_usable
        loose, tight = (value, tight) if is_usable else (loose, value)
    return replace(options, **{name: loose})


def measure_attempt_ratio(model, options, width=1):
    """Return the kernel's attempts per operation, divided by admission's. It stops early at a high ratio."""
    testbed, profile = model.testbed, get_profile(model, options)
    route = tuple(range(len(testbed.processors)))
    program = compile_submission(build_submission((0, route[-1]), width, SUCCESS_COUNT, optimize=False), testbed)
    placement = Placement((0, route[-1]), ((route,),), ((profile.round_count,),))
    parts = [PartPlan(index, graph, []) for index, graph in enumerate(program.graph.parts)]
    plan = RunPlan(0, "", 0, program.demand.operation_count, 1, 0, [], placement, parts, options=options)
    run = load_plan(testbed, model.settings, replace(plan, pair_noise=extract_pair_noise(testbed)))
    scheduler = Scheduler(testbed, model.settings, [0] * len(route), seed=0)
    scheduler.start_run(run._replace(inputs=list_first_inputs(run.rows, run.edges)), Lease(1, 1 << 30, 0), 0)
    success_count = abort_count = 0
    while success_count < SUCCESS_COUNT and abort_count < 2 * MAX_ATTEMPT_RATIO * SUCCESS_COUNT * profile.attempt_count:
        scheduler.advance(0, tables.NEVER_NS >> 1, 4096)
        schedule = scheduler.take_schedule()
        success_count += int((schedule.steps["kind"] == tables.END_STEP).sum()) // 2
        abort_count += int((schedule.heralds["kind"] == RowKind.ABORT).sum())
        if scheduler.take_faulted_runs():
            break
    return (abort_count + success_count) / max(success_count, 1) / profile.attempt_count


def draw_route(seed):
    """Return a model, and options of which one is at its limit."""
    random = Random(seed)
    hop_count, probability = random.choice((1, 2, 2, 3, 4, 6)), random.choice((0.05, 0.05, 0.02, 0.3, 1))
    spec = build_line(
        hop_count,
        communication_qubits=random.choice((2, 3, 3, 4, 4, 5, 6, 8)),
        success_probability=probability,
        attempt_period_us=max(2000 * probability, 100) * random.choice((1, 1, 0.1)),
        link_delay_us=random.choice((250, 250, 30, 1010)),
        measurement_duration_us=random.choice((100, 100, 1000)),
        memory_loss_probability=random.choice((0.001, 0.001, 0.3)),
        initial_fidelity=random.choice((0.99, 0.99, 0.9)),
        pair_lifetime_ms=random.choice((40, 40, 400, 16)),
    )
    if random.random() < 0.3:
        name = random.choice(("link_delay_us", "attempt_period_us"))
        value = getattr(spec, name) * random.choice((0.7, 1.3, 3))
        spec = replace(spec, link_overrides=(LinkOverride(random.choice(spec.links), **{name: value}),))
    if random.random() < 0.15:
        override = ProcessorOverride(random.randint(0, hop_count), communication_qubits=random.choice((2, 3, 4)))
        spec = replace(spec, processor_overrides=(override,))
    model = RouteModel(Testbed(spec), Settings())
    swapping, rounds = random.choice(("parallel", "parallel", "sequential")), random.choice((None, None, 1, 2))
    options = RunOptions(swapping=swapping, purification_rounds=rounds)
    if random.random() < 0.5:
        return model, tighten_option(model, options, "min_pair_fidelity", 0.3, 1.0)
    return model, tighten_option(model, options, "cutoff_ms", spec.pair_lifetime_ms, 0.0)


def describe_defect(seed):
    model, options = draw_route(seed)
    if (profile := get_profile(model, options)).is_usable:
        ratio = measure_attempt_ratio(model, options, width=1 + 3 * (seed % 4 == 0))
        if ratio > MAX_ATTEMPT_RATIO:
            return f"seed {seed}: {ratio:.1f} times the {profile.attempt_count:.0f} expected attempts"
    return None


if __name__ == "__main__":
    with ProcessPoolExecutor() as pool:
        print(*filter(None, pool.map(describe_defect, range(*map(int, sys.argv[1:])))), sep="\n")
