"""A placement policy of one's own, compared with the default. Writes `placement.png`.

A cluster loads the class by name: `--set placement=placement_policy:FirstFitPolicy`, with this directory on PYTHONPATH.
"""

from pathlib import Path

from qlease.analysis import run_sweep
from qlease.scheduler.policy import PlacementPolicy, PlacementRequest


class FirstFitPolicy(PlacementPolicy):
    """Gives each part, largest first, the processor with the lowest index that has capacity for it."""

    def choose_processors(self, request: PlacementRequest) -> list[int]:
        qubit_counts = request.demand.qubit_counts
        free_counts = dict(enumerate(request.free_data_qubits))
        processors = [0] * len(qubit_counts)
        for part in sorted(range(len(qubit_counts)), key=lambda part: -qubit_counts[part]):
            processors[part] = min(index for index, count in free_counts.items() if count >= qubit_counts[part])
            del free_counts[processors[part]]
        return processors


if __name__ == "__main__":
    result = run_sweep(
        Path(__file__).with_name("grover.qasm"),
        {"processors": [2, 3, 4], "placement": ["load-aware", "placement_policy:FirstFitPolicy"]},
        testbed="small",
        seeds=3,
        process_count=4,
    )
    print(result.summary[["processors", "placement", "turnaround_s", "turnaround_s_ci"]].to_string(index=False))
    result.plot_metric("turnaround_s").savefig("placement.png")
