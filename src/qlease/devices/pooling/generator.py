"""A link generator that fills a pool before any operation owns its pairs."""

from dataclasses import dataclass, field
from functools import partial

from qlease.devices.channel import Handlers
from qlease.devices.events import NEVER_NS
from qlease.devices.generator import LinkGenerator
from qlease.devices.host import KEY_BITS, DeviceHost, Run
from qlease.devices.messages import Eviction, Herald, Request, RoundRequest, Withdrawal
from qlease.devices.pooling.session import get_pool_session
from qlease.devices.trace import HeraldTrace
from qlease.model.slots import CREDIT_TARGET
from qlease.model.time_units import MILLISECOND
from qlease.protocol.pooling import compute_holding_ns, compute_margin_ns, get_herald_delay_ns
from qlease.protocol.report_codec import pack_heralds
from qlease.protocol.reports import HeraldReport, RunPlan, compute_pool_sequence

# A spare pair is less urgent than any pair that an operation waits for.
SPARE_PRIORITY = 1 << 61
# Acknowledgements come with lease renewals, so they may be this late although the shard keeps up.
ACKNOWLEDGEMENT_TIMEOUT_NS = 150 * MILLISECOND
# The shard does not learn of an eviction, so it can cost the pair's run an attempt. A link first idles for this long.
EVICTION_DELAY_NS = 25 * MILLISECOND


@dataclass(slots=True)
class _Pool:
    """One run's share of the link: its waiting attempts by key, those between two rounds, and its unassigned pairs."""

    run: Run
    priorities: dict[int, int] = field(default_factory=dict)
    paused_keys: set[int] = field(default_factory=set)
    sequences: set[int] = field(default_factory=set)
    herald_count: int = 0

    def list_uncovered_priorities(self) -> list[int]:
        priorities = (priority for key, priority in self.priorities.items() if key not in self.paused_keys)
        return sorted(priorities)[len(self.sequences) :]


class PoolGenerator(LinkGenerator):
    """Generates for every leased run whose routes use the link, whether or not an operation is ready.

    Requests only choose the run whose pool gets the next pair. The shard chooses the operation.
    """

    def __init__(self, host: DeviceHost, link: int) -> None:
        super().__init__(host, link)
        self._holding_ns = compute_holding_ns(host.testbed, link, compute_margin_ns(host.testbed, host.layout.settings))
        self._herald_delay_ns = get_herald_delay_ns(host.testbed, link)
        self._max_backlog_ns = host.testbed.lifetime_ns + ACKNOWLEDGEMENT_TIMEOUT_NS
        self._requests: dict[int, Request] = {}
        self._pools: dict[int, _Pool] = {}
        # When the pools' needs last changed.
        self._changed_ns = 0

    def list_handlers(self) -> Handlers:
        return {RoundRequest: self._add_request, Withdrawal: self._handle_withdrawal}

    def handle_request(self, request: Request) -> None:
        self._events.schedule(request.time_ns, self._add_request, request)

    def start_run(self, run: Run, plan: RunPlan) -> None:
        routes = (route for routes in plan.placement.routes for route in routes)
        if any(self._link in self._host.testbed.list_route_links(route) for route in routes):
            self._pools[run.number] = _Pool(run)

    def stop_run(self, run: int) -> None:
        for attempt_id in [attempt_id for attempt_id in self._requests if attempt_id >> KEY_BITS == run]:
            del self._requests[attempt_id]
        if self._pools.pop(run, None) is not None:
            self._handle_change(0)

    def resume_unleased(self) -> None:
        self._handle_change(0)

    def check_timeouts(self) -> None:
        """Evict a spare pair from a slot that a claim may need, because the pair's run may wait for that claim."""
        super().check_timeouts()
        real_ns = self._events.real_ns
        if real_ns < self._free_ns + EVICTION_DELAY_NS:
            return
        pools = [pool for pool in self._pools.values() if len(pool.sequences) > len(pool.priorities)]
        if pools and self._needs_eviction():
            pool = max(pools, key=_count_spare_pairs)
            # The shard gives a retry the newest pairs.
            sequence = min(pool.sequences)
            self._remove_pair((pool, sequence, real_ns))
            for side, send in enumerate(self.senders):
                send(Eviction(self._link, side, real_ns + self._spec.delay_ns, pool.run.number, sequence))

    def _needs_eviction(self) -> bool:
        """Return whether the link's pairs occupy a shared slot, or one of its requests lacks a credit."""
        if sum(len(pool.sequences) for pool in self._pools.values()) > min(self._dedicated_counts):
            return True
        return not all(self._slots) and bool(self._list_shortages())

    def _handle_change(self, time_ns: int) -> None:
        self._changed_ns = max(self._changed_ns, time_ns, self._events.real_ns)
        self._plan_birth(self._changed_ns)

    def _add_request(self, request: Request) -> None:
        if (pool := self._pools.get(request.run)) is None:
            self._host.defer(request.run, partial(self._add_request, request))
            return
        first = self._requests.setdefault(request.run << KEY_BITS | request.key, request)
        if first.side != request.side or not request.is_one_hop:
            pool.priorities[request.key] = max(first.priority, request.priority)
            self._handle_change(request.time_ns)
        if isinstance(request, RoundRequest):
            self._start_round((pool, request, request.start_ns))

    def _start_round(self, item: tuple[_Pool, RoundRequest, int]) -> None:
        pool, request, start_ns = item
        if request.key in pool.paused_keys:
            pool.paused_keys.remove(request.key)
            self._handle_change(start_ns)
        self._events.schedule(start_ns + request.active_ns, self._pause_request, item)

    def _pause_request(self, item: tuple[_Pool, RoundRequest, int]) -> None:
        pool, request, start_ns = item
        if request.run << KEY_BITS | request.key in self._requests:
            pool.paused_keys.add(request.key)
            start_ns += request.period_ns
            self._events.schedule(start_ns, self._start_round, (pool, request, start_ns))

    def _handle_withdrawal(self, withdrawal: Withdrawal) -> None:
        if (pool := self._pools.get(withdrawal.run)) is not None:
            self._requests.pop(withdrawal.run << KEY_BITS | withdrawal.key, None)
            pool.priorities.pop(withdrawal.key, None)
            pool.paused_keys.discard(withdrawal.key)
            self._remove_pair((pool, withdrawal.sequence, withdrawal.time_ns))

    def _remove_pair(self, item: tuple[_Pool, int, int]) -> None:
        pool, sequence, time_ns = item
        pool.sequences.discard(sequence)
        self._handle_change(time_ns)

    def _list_shortages(self) -> list[tuple[int, int]]:
        """Return (priority, run) of the waiting attempts that their pools do not cover, or else of one spare pair."""
        pools = [pool for pool in self._pools.values() if self._can_generate(pool.run)]
        shortages = sorted(
            (priority, pool.run.number)
            for pool in pools
            if len(pool.priorities) > len(pool.sequences)
            for priority in pool.list_uncovered_priorities()
        )
        if pools and not shortages and self._has_spare_slots() and not any(pool.paused_keys for pool in pools):
            return [(SPARE_PRIORITY, min(pools, key=_count_spare_pairs).run.number)]
        return shortages

    def _get_request_time_ns(self) -> int:
        return self._changed_ns if self._list_shortages() else NEVER_NS

    def _list_priorities(self) -> list[int]:
        return [priority for priority, _ in self._list_shortages()[:CREDIT_TARGET]]

    def _can_generate(self, run: Run) -> bool:
        """A shard that lags by more than the lifetime can reserve nothing, and more heralds would delay it further."""
        session, events = get_pool_session(run), self._events
        is_leased = events.horizon_ns - events.offset_ns < session.expires_ns
        return is_leased and not session.is_backlogged(self._max_backlog_ns)

    def _has_spare_slots(self) -> bool:
        """A spare pair serves only its own run, so it takes no shared slot, nor the last slot of a shared link."""
        return min(*map(len, self._slots), *self._dedicated_counts) > (len(self._pools) > 1)

    def _assign_pair(self, start_ns: int, birth_ns: int, delay_ns: int) -> None:
        if not (shortages := self._list_shortages()):
            return
        pool = self._pools[shortages[0][1]]
        host, link, run = self._host, self._link, pool.run
        sequence = compute_pool_sequence(link, pool.herald_count)
        is_lost = host.random.random() < self._spec.memory_loss_probability
        clock_ns = birth_ns - self._events.offset_ns
        pool.herald_count += 1
        self.herald_count += 1
        row = pack_heralds([HeraldReport(run.number, 0, 0, sequence, link, clock_ns // 1000, is_lost)])[0]
        host.copy_herald(run, row, clock_ns // 1000, number := run.session.reserve_herald_number())
        get_pool_session(run).report_promptly((number, row), birth_ns - self._events.real_ns + self._herald_delay_ns)
        if host.is_tracing:
            pair_id = run.format_pair_id(0, 0, sequence)
            host.write_trace(HeraldTrace(*host.date_trace(run, birth_ns), pair_id, link, is_lost, birth_ns))
        if not is_lost:
            pool.sequences.add(sequence)
            expiry_ns = birth_ns + self._holding_ns
            self._events.schedule(expiry_ns, self._remove_pair, (pool, sequence, expiry_ns))
            fields = (birth_ns + self._spec.delay_ns, run.number, 0, sequence, clock_ns, start_ns)
            for side, send in enumerate(self.herald_senders):
                self._use_slot(side, birth_ns, False)
                send(Herald(link, side, *fields, herald_number=number))


def _count_spare_pairs(pool: _Pool) -> tuple[int, int]:
    """Order pools by their spare pairs, and then by the pairs that they have had."""
    return len(pool.sequences) - len(pool.priorities), pool.herald_count
