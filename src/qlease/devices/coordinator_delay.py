"""The declared delay of the grants and reports between one worker and one shard."""

from collections.abc import Mapping

from qlease.protocol.reports import Grant, RunPlan


class CoordinatorDelay:
    """One message serves all leased runs, so it takes the longest one-way delay of their processors.

    `processor_delays_ns` has the processors that the worker runs or schedules.
    """

    def __init__(self, processor_delays_ns: Mapping[int, int]) -> None:
        self._processor_delays_ns = processor_delays_ns
        self._max_delay_ns = max(processor_delays_ns.values(), default=0)
        self._run_delays_ns: dict[int, int] = {}

    def update_runs(self, grant: Grant) -> int:
        """Return the delay of `grant`. The runs that it revokes count. A run without a plan has the longest."""
        known_ns = self._run_delays_ns | {plan.run: self._compute_run_delay_ns(plan) for plan in grant.plans}
        self._run_delays_ns = {lease.run: known_ns.get(lease.run, self._max_delay_ns) for lease in grant.leases}
        return max((known_ns | self._run_delays_ns).values(), default=0)

    def _compute_run_delay_ns(self, plan: RunPlan) -> int:
        return max(self._processor_delays_ns.get(processor, 0) for processor in plan.placement.collect_processors())
