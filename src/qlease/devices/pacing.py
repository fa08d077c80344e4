"""How far the controller computes ahead of the clock, and how long nodes may batch.

None of these durations is physical, so `time_scale` does not stretch them. See journal/data-plane.md.
"""

from typing import Final

from qlease.ledger.finality import (
    compute_max_lookahead_ns,
    compute_max_report_wait_ns,
    compute_min_lookahead_ns,
    compute_timeouts,
)
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.model.time_units import MICROSECOND, MILLISECOND, SECOND
from qlease.protocol.pacing import FULL_LOAD_HERALD_RATE, LOADED_LOOKAHEAD_NS, MIN_BUFFER_NS

# The lead allows for a recent stall up to this long. The lookahead allows for a longer one.
MAX_LEAD_STALL_NS: Final = 35 * MILLISECOND
# The time in which the remembered stall and load fall by half.
HALF_LIFE_NS: Final = 2 * SECOND
# Under load one stall can roll back every run, so it is remembered this many times longer.
LOADED_MEMORY_FACTOR: Final = 15
# The controller computes the schedule in this many pieces per buffer, which is the lookahead less the lead.
TICKS_PER_BUFFER: Final = 7
# Under load the lookahead exceeds `pause_lead_ns` by two ticks, of up to this length. The rest is left for stalls.
MAX_LOADED_TICK_NS: Final = 40 * MILLISECOND
# A loaded worker wakes at intervals of this share of the time by which `pause_lead_ns` exceeds the lead, up to a limit.
POLL_INTERVAL_SHARE: Final = 1 / 8
MAX_POLL_INTERVAL_NS: Final = 8 * MILLISECOND
# Each tick of the backbone costs a frame for each region.
TICKS_PER_BACKBONE_BUFFER: Final = 3
# An executor and a relay may hold a message for these shares of the time until it is due. A bit that an operation
# waits for passes each of them twice.
EXECUTOR_HOLD_SHARE: Final = 1 / 6
RELAY_HOLD_SHARE: Final = 1 / 24
# A step waits for the two turns of a window, and its bits for two each at the tracker and at the processor that needs
# them. The duration of a turn is two turns old when the controller learns it.
BACKLOG_TURN_COUNT: Final = 8
# On its way to a processor that waits for it, a bit can be held for a tick by this many senders and relays.
_HOLD_COUNT: Final = 5


class Pacing:
    """The controller computes each event between `lead_ns` and `lookahead_ns` before its declared time.

    If it cannot keep `pause_lead_ns`, its links pause. That is longer under load, to leave executors time for a stall.
    `stall_ns` is the longest recent wait of a message or a timer, on this worker or one that has told it.
    `backlog_ns` is how long a step and its bits can wait for the recent turns of the region's workers.
    Unless `poll_interval_ns` is 0, the worker handles its messages and timers together at that interval.
    """

    def __init__(self, testbed: Testbed, settings: Settings) -> None:
        self.min_tick_ns = round(settings.worker_tick_us * MICROSECOND)
        # A bit is due a declared trip after its measurement, so the holds within the shortest trip need no lead.
        min_trip_ns = 2 * min(processor.one_way_delay_ns for processor in testbed.processors)
        self._hidden_hold_ns = min(_HOLD_COUNT * self.min_tick_ns, min_trip_ns)
        self._min_lookahead_ns = compute_min_lookahead_ns(testbed, settings)
        # The longest lookahead on a fast network. A lease covers it, its own transit and its renewal.
        lease_ns = compute_timeouts(testbed, settings).lease_ns
        self.max_wait_ns = min(compute_max_report_wait_ns(testbed, settings), lease_ns // 2)
        self.max_lead_ns = compute_max_lookahead_ns(testbed, settings) - MIN_BUFFER_NS
        self.stall_ns = self._earlier_stall_ns = self.backlog_ns = self._child_backlog_ns = self.lookahead_ns = 0
        self._load = 0.0
        self.update_durations(0, 0, 1)

    def record_stall(self, duration_ns: int) -> None:
        self.stall_ns = max(self.stall_ns, min(duration_ns, self.max_wait_ns))

    def record_wait(self, duration_ns: int) -> None:
        """Take the delay of a timer or a message, which is a stall as far as it exceeds the poll interval."""
        self.record_stall(duration_ns - self.poll_interval_ns)

    def record_turn(self, duration_ns: int, is_child: bool = False) -> None:
        """No pause makes up for long turns of a child or a relay, so their lookahead may exceed `max_wait_ns`."""
        self.backlog_ns = max(self.backlog_ns, backlog_ns := BACKLOG_TURN_COUNT * duration_ns)
        if is_child:
            self._child_backlog_ns = min(max(self._child_backlog_ns, backlog_ns), self.max_lead_ns)
        self.lookahead_ns = max(self.lookahead_ns, min(self.backlog_ns + self.stall_ns, self._compute_limit_ns()))

    def allow_lead(self, lead_ns: int, span_ns: int) -> int:
        """Return `lead_ns`, and leave `span_ns` of the lookahead beyond it, both up to the limit that a lease sets."""
        lead_ns = min(lead_ns, self.max_lead_ns)
        self.lookahead_ns = max(self.lookahead_ns, min(lead_ns + span_ns, self.max_lead_ns + MIN_BUFFER_NS))
        return lead_ns

    def update_durations(self, path_ns: int, herald_count: int, elapsed_ns: int) -> None:
        """Follow the slowest `compute_path_ns` of an executor, and the heralds of the last `elapsed_ns`."""
        kept_share = 0.5 ** (elapsed_ns / HALF_LIFE_NS)
        self._earlier_stall_ns = max(
            int(kept_share ** (1 / LOADED_MEMORY_FACTOR) * self._earlier_stall_ns), int(kept_share * self.stall_ns)
        )
        self.stall_ns, self.backlog_ns = int(kept_share * self.stall_ns), int(kept_share * self.backlog_ns)
        self._child_backlog_ns = int(kept_share * self._child_backlog_ns)
        self._load += (1 - kept_share) * (herald_count * SECOND / elapsed_ns / FULL_LOAD_HERALD_RATE - self._load)
        lead_ns = (
            path_ns + _HOLD_COUNT * self.min_tick_ns - self._hidden_hold_ns + min(self.stall_ns, MAX_LEAD_STALL_NS)
        )
        self.lead_ns = min(lead_ns, self.max_lead_ns)
        loaded_ns = round(min(self._load, 1) * (LOADED_LOOKAHEAD_NS + self._earlier_stall_ns))
        needed_ns = max(self._min_lookahead_ns, loaded_ns, 2 * (self.lead_ns + self._hidden_hold_ns) + self.stall_ns)
        needed_ns = max(needed_ns, self.backlog_ns + self.stall_ns)
        self.lookahead_ns = min(needed_ns, self._compute_limit_ns())
        loaded_ns = min(loaded_ns, self.lookahead_ns)
        self.pause_lead_ns = max(self.lead_ns, loaded_ns // 2, loaded_ns - 2 * MAX_LOADED_TICK_NS)
        self.tick_ns = max(
            (self.lookahead_ns - self.lead_ns) // TICKS_PER_BUFFER, (loaded_ns - self.pause_lead_ns) // 2
        )
        # Further parts within one turn of a child would only add to its messages.
        child_turn_ns = min(self._child_backlog_ns // BACKLOG_TURN_COUNT, (self.lookahead_ns - self.pause_lead_ns) // 2)
        self.tick_ns = max(self.tick_ns, child_turn_ns)
        interval_ns = min(round(POLL_INTERVAL_SHARE * (self.pause_lead_ns - self.lead_ns)), MAX_POLL_INTERVAL_NS)
        self.poll_interval_ns = interval_ns * (interval_ns > self.min_tick_ns)

    def lengthen_tick(self) -> None:
        """After `update_durations` on a host that never stalls: compute the whole buffer in one turn."""
        self.tick_ns = max(self.tick_ns, self.lookahead_ns - self.pause_lead_ns - 2 * self.min_tick_ns)
        self.poll_interval_ns = 0

    def precede_regions(self, lead_ns: int) -> None:
        """After `update_durations` on the backbone: announce each period `lead_ns` ahead, before a region needs it."""
        self.lead_ns = self.pause_lead_ns = min(max(self.pause_lead_ns, lead_ns), self.max_lead_ns)
        self.lookahead_ns = max(self.lookahead_ns, self.lead_ns + MIN_BUFFER_NS)
        self.tick_ns = min(max(self.tick_ns, MIN_BUFFER_NS // TICKS_PER_BACKBONE_BUFFER), MIN_BUFFER_NS // 2)

    def _compute_limit_ns(self) -> int:
        """Return the longest lookahead."""
        return max(self.max_wait_ns, max(self.lead_ns, self._child_backlog_ns) + MIN_BUFFER_NS)
