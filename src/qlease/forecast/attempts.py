"""The steps of a remote operation that every policy shares: the probe, the claim, swaps, measurements and retries."""

import math
import operator
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from itertools import pairwise

from qlease.forecast.claims import ClaimQueues
from qlease.forecast.dataflow import ReadyOperation
from qlease.forecast.links import LinkNetwork
from qlease.forecast.routes import Attempt, RoutePlan
from qlease.model.fidelity import compute_stored_fidelity
from qlease.model.settings import Settings

# Gets the operation, by end the times of its measurement and its correction, and when its last bit reaches a relay.
ResultHandler = Callable[[ReadyOperation, Sequence[float], Sequence[float], float], None]


class AttemptRunner(ABC):
    """Repeats attempts until one succeeds. A subclass gets the pairs. `fidelity_sum` is over the successes."""

    def __init__(self, network: LinkNetwork, settings: Settings, handle_result: ResultHandler) -> None:
        self.fidelity_sum = 0.0
        self._network = network
        self._events = network.events
        self._settings = settings
        self._handle_result = handle_result
        self._claims = ClaimQueues(network, settings, self._request_pairs, self._abort_attempt)

    @abstractmethod
    def _request_pairs(self, attempt: Attempt) -> None:
        """Have the pairs generated. The end at `attempt.origin` knows now that the route is ready."""

    def _choose_route(self, plan: RoutePlan, alternatives: Sequence[RoutePlan]) -> RoutePlan:
        return plan

    def start_attempt(
        self, ready: ReadyOperation, plan: RoutePlan, alternatives: Sequence[RoutePlan], index: int = 0
    ) -> None:
        """Start attempt `index` on `plan`, unless the policy prefers another of `alternatives`."""
        attempt = Attempt(ready, alternatives, self._choose_route(plan, alternatives), index)
        first_ns, second_ns = ready.ready_ns
        if len(attempt.plan.links) == 1:
            self._events.schedule(max(first_ns, second_ns), self._request_pairs, attempt)
            return
        # The second end answers with a probe of its own if the first one's arrives before it is ready.
        propagation_ns = attempt.plan.timing.propagation_ns
        is_answered = second_ns > first_ns + propagation_ns
        attempt.origin = 0 if is_answered == (not attempt.plan.needs_claim) else len(attempt.plan.links)
        handler = self._claims.add_claim if attempt.plan.needs_claim else self._request_pairs
        self._events.schedule((second_ns if is_answered else first_ns) + propagation_ns, handler, attempt)

    def _swap_halves(self, attempt: Attempt, position: int, start_ns: float) -> bool:
        """Swap at `position` from `start_ns` on, and return whether that succeeds."""
        end_ns = self._measure_halves(attempt, position, start_ns)
        if self._network.random.random() < attempt.plan.processors[position].swap_success_probability:
            return True
        self._abort_attempt(attempt, position, end_ns)
        return False

    def _measure_halves(self, attempt: Attempt, position: int, start_ns: float) -> float:
        attempt.measured_ns[position] = end_ns = start_ns + attempt.plan.measurements_ns[position]
        self._release_halves(attempt, position, end_ns)
        return end_ns

    def _release_halves(self, attempt: Attempt, position: int, time_ns: float) -> None:
        plan = attempt.plan
        for hop in plan.adjacent_hops[position]:
            if attempt.births_ns[hop] < math.inf:
                self._network.links[plan.links[hop]].release_slot(plan.route[position], time_ns)
        if plan.needs_claim:
            self._events.schedule(time_ns, self._claims.release_claim, (attempt, position))

    def _join_route(self, attempt: Attempt, first_ns: float, second_ns: float) -> None:
        """Measure each end when it has heard from the whole route. The ends have their halves at the given times."""
        offsets_ns, length_ns = attempt.plan.timing.offsets_ns, attempt.plan.timing.propagation_ns
        times_ns = list(zip((first_ns, *attempt.measured_ns[1:-1], second_ns), offsets_ns, strict=True))
        self._measure_ends(
            attempt,
            max(time_ns + offset_ns for time_ns, offset_ns in times_ns),
            max(time_ns + length_ns - offset_ns for time_ns, offset_ns in times_ns),
        )

    def _measure_ends(self, attempt: Attempt, first_ns: float, second_ns: float) -> None:
        """Measure from the given times on, unless a pair would expire before the corrections."""
        plan, testbed = attempt.plan, self._network.testbed
        ends_ns = first_ns + plan.measurements_ns[0], second_ns + plan.measurements_ns[-1]
        measured_ns = [ends_ns[0], *attempt.measured_ns[1:-1], ends_ns[1]]
        relayed_ns = list(map(operator.add, measured_ns, plan.relay_delays_ns))
        bits_ns = max(relayed_ns[1:]), max(relayed_ns[:-1])
        corrected_ns = [max(bits_ns[end] + plan.relay_delays_ns[end], ends_ns[end]) for end in (0, -1)]
        if max(corrected_ns) - min(attempt.births_ns) > plan.max_age_ns:
            self._abort_attempt(attempt, 0 if first_ns < second_ns else len(plan.links), min(first_ns, second_ns))
            return
        attempt.is_open = False
        self._measure_halves(attempt, 0, first_ns)
        self._measure_halves(attempt, len(plan.links), second_ns)
        storage_ns = sum(map(sum, pairwise(measured_ns))) - 2 * sum(attempt.births_ns)
        self.fidelity_sum += compute_stored_fidelity(plan.werner_parameter, storage_ns, testbed.coherence_ns)
        self._handle_result(attempt.ready, ends_ns, corrected_ns, max(relayed_ns))

    def _abort_attempt(self, attempt: Attempt, position: int, time_ns: float) -> None:
        """Discard the pairs as the abort spreads from `position`. Each end retries when it arrives there."""
        attempt.is_open = False
        offsets_ns = attempt.plan.timing.offsets_ns
        arrivals_ns = [time_ns + abs(offset_ns - offsets_ns[position]) for offset_ns in offsets_ns]
        for index, arrival_ns in enumerate(arrivals_ns):
            if attempt.measured_ns[index] == math.inf:
                self._release_halves(attempt, index, arrival_ns)
        ready = attempt.ready._replace(ready_ns=(arrivals_ns[0], arrivals_ns[-1]))
        self.start_attempt(ready, attempt.plan, attempt.alternatives, attempt.index + 1)
