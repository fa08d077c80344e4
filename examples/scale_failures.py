"""Reproduces three failures at scale in the simulator, each beside the default design that avoids it.

`qlease experiment` runs them at full size, and the last two also on real processes.
"""

from qlease import TestbedSpec
from qlease.experiments.registry import run_experiment
from qlease.experiments.results import ExperimentOptions
from qlease.model.testbed import build_grid_links

OPTIONS = ExperimentOptions(
    testbed=TestbedSpec(processor_count=20, links=build_grid_links(2, 10)), program_count=48, duration_scale=0.3
)
# By experiment: its control, its default, and the figures that tell them apart.
COMPARISONS = {
    "hold-and-wait": ("control", "default", ("completed_programs", "consumed_share", "goodput")),
    "duplicate-consumption": ("simulated-control", "simulated", ("retried_reports", "pair_violations")),
    "queueing-delay": ("simulated-control", "simulated", ("on_time_share", "rollbacks", "goodput")),
}


def main() -> None:
    for name, (control, default, figure_names) in COMPARISONS.items():
        result = run_experiment(name, OPTIONS, [control, default])
        print(f"{name + ': ' + result.verdict:<32}{'control':>10}{'default':>10}")
        for figure_name in figure_names:
            values = (figure.value for run in result.runs for figure in run.figures if figure.name == figure_name)
            print(f"  {figure_name:<30}" + "".join(f"{value:>10.4g}" for value in values))


if __name__ == "__main__":
    main()
