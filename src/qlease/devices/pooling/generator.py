"""A link generator that fills a pool before any operation owns its pairs."""

from dataclasses import dataclass, field
from functools import partial

from qlease.devices.generator import LinkGenerator
from qlease.devices.host import KEY_BITS, DeviceHost, Run, Sender
from qlease.devices.messages import Herald, Request, Withdrawal
from qlease.devices.pooling.session import get_pool_session
from qlease.devices.trace import HeraldTrace
from qlease.model.node import MILLISECOND
from qlease.model.pooling import compute_holding_ns, get_herald_delay_ns
from qlease.model.reports import HeraldReport, RunPlan, compute_pool_sequence

# A spare pair is less urgent than any pair that an operation waits for.
SPARE_PRIORITY = 1 << 62
# Acknowledgements come with lease renewals, so they may be this late although the shard keeps up.
ACKNOWLEDGEMENT_TIMEOUT_NS = 150 * MILLISECOND


@dataclass(slots=True)
class _Pool:
    """One run's share of the link: its waiting attempts by key, and its unassigned pairs."""

    run: Run
    priorities: dict[int, int] = field(default_factory=dict)
    sequences: set[int] = field(default_factory=set)
    herald_count: int = 0


class PoolGenerator(LinkGenerator):
    """Generates for every leased run whose routes use the link, whether or not an operation is ready.

    Requests only choose the run whose pool gets the next pair. The shard chooses the operation.
    """

    def __init__(self, host: DeviceHost, link: int, senders: tuple[Sender, Sender]) -> None:
        super().__init__(host, link, senders)
        self._holding_ns = compute_holding_ns(host.testbed, link, host.margin_ns)
        self._herald_delay_ns = get_herald_delay_ns(host.testbed, link)
        self._max_backlog_ns = host.testbed.lifetime_ns + ACKNOWLEDGEMENT_TIMEOUT_NS
        self._pools: dict[int, _Pool] = {}

    def start_run(self, run: Run, plan: RunPlan) -> None:
        routes = (route for routes in plan.placement.routes for route in routes)
        if any(self._link in self._host.testbed.list_route_links(route) for route in routes):
            self._pools[run.number] = _Pool(run)

    def stop_run(self, run: int) -> None:
        super().stop_run(run)
        if self._pools.pop(run, None) is not None:
            self._generate_next(self._timeline.now_ns)

    def resume_unleased(self) -> None:
        self._generate_next(self._timeline.now_ns)

    def handle_request(self, request: Request) -> None:
        if (pool := self._pools.get(request.run)) is None:
            self._host.defer(request.run, partial(self.handle_request, request))
            return
        first = self._requests.setdefault(request.run << KEY_BITS | request.key, request)
        if first.side != request.side:
            pool.priorities[request.key] = max(first.priority, request.priority)
            self._generate_next(self._timeline.now_ns)

    def handle_withdrawal(self, withdrawal: Withdrawal) -> None:
        if (pool := self._pools.get(withdrawal.run)) is not None:
            self._requests.pop(withdrawal.run << KEY_BITS | withdrawal.key, None)
            pool.priorities.pop(withdrawal.key, None)
            self._remove_pair((pool, withdrawal.sequence))

    def _remove_pair(self, item: tuple[_Pool, int]) -> None:
        pool, sequence = item
        pool.sequences.discard(sequence)
        self._generate_next(self._timeline.now_ns)

    def _generate_next(self, input_ns: int) -> None:
        self._rebuild_queue()
        super()._generate_next(input_ns)

    def _rebuild_queue(self) -> None:
        """Queue the waiting attempts that their pools do not cover, or else one spare pair."""
        pools = [pool for pool in self._pools.values() if self._can_generate(pool.run)]
        shortages = sorted(
            (priority, pool.run.number)
            for pool in pools
            if len(pool.priorities) > len(pool.sequences)
            for priority in sorted(pool.priorities.values())[len(pool.sequences) :]
        )
        if pools and not shortages and self._has_spare_slots():
            shortages = [(SPARE_PRIORITY, min(pools, key=_count_spare_pairs).run.number)]
        self._queue = [(priority, 0, 0, 0, self._pools[run].run) for priority, run in shortages]

    def _can_generate(self, run: Run) -> bool:
        """A shard that lags by more than the lifetime can reserve nothing, and more heralds would delay it further."""
        session = get_pool_session(run)
        return self._timeline.now_ns < session.expires_ns and not session.is_backlogged(self._max_backlog_ns)

    def _has_spare_slots(self) -> bool:
        """A spare pair serves only its own run, so it takes no shared slot, nor the last slot of a shared link."""
        free_count = min(*self._credit_counts, *self._dedicated_counts)
        return free_count > (len(self._pools) > 1)

    def _herald_pair(self, birth_ns: int) -> None:
        self._is_generating = False
        self._rebuild_queue()
        if self._queue and all(self._credit_counts):
            self._add_pair(self._pools[self._queue[0][4].number], birth_ns)
        self._generate_next(birth_ns)

    def _add_pair(self, pool: _Pool, birth_ns: int) -> None:
        host, link, run = self._host, self._link, pool.run
        sequence = compute_pool_sequence(link, pool.herald_count)
        is_lost = host.random.random() < self._spec.memory_loss_probability
        pool.herald_count += 1
        self.herald_count += 1
        report = HeraldReport(run.number, 0, 0, sequence, link, birth_ns // 1000, is_lost)
        get_pool_session(run).report_promptly(report, self._herald_delay_ns)
        if host.is_tracing:
            pair_id = run.format_pair_id(0, 0, sequence)
            host.write_trace(HeraldTrace(birth_ns, birth_ns + run.session.log_offset_ns, pair_id, link, is_lost))
        if not is_lost:
            pool.sequences.add(sequence)
            self._timeline.schedule(birth_ns + self._holding_ns, self._remove_pair, (pool, sequence))
            delay_ns = birth_ns + self._spec.delay_ns - self._timeline.now_ns
            for side, send in enumerate(self._senders):
                self._credit_counts[side] -= 1
                send(delay_ns, Herald(link, side, run.number, 0, sequence, birth_ns))


def _count_spare_pairs(pool: _Pool) -> tuple[int, int]:
    """Order pools by their spare pairs, and then by the pairs that they have had."""
    return len(pool.sequences) - len(pool.priorities), pool.herald_count
