"""How far a worker computes ahead and how long it batches, as functions of the measured round trip and stalls.

None of these durations is physical, so `time_scale` does not stretch them. See journal/declared-time.md.
"""

from qlease.model.settings import POOLING_TICK_DIVISOR, Settings
from qlease.model.time_units import MICROSECOND, MILLISECOND

# A host with a long round trip is also one on which packets are expensive.
FRAME_INTERVAL_SHARE = 2
MAX_FRAME_INTERVAL_NS = 5 * MILLISECOND
# A worker that computes for less than this share of the time shortens the interval in proportion.
FULL_INTERVAL_BUSY_FRACTION = 0.25
# The real time that a correction is given, from the computation of its pair: this many nominal trips, and this many of
# the longest recent stalls, or the least allowance.
TRIP_ALLOWANCE_COUNT = 2
STALL_ALLOWANCE_COUNT = 3
MIN_STALL_ALLOWANCE_NS = 25 * MILLISECOND
# Reports wait for the times in their rows, and every worker adopts the longest lookahead. So what one slow host
# measures must stay well within the shards' timeout for reports.
MAX_STALL_NS = 35 * MILLISECOND
MAX_MIN_LEAD_NS = 70 * MILLISECOND
MAX_MEASURED_LOOKAHEAD_NS = 140 * MILLISECOND
# A path that needs more than `MAX_MIN_LEAD_NS` gets all but this much of the longest lookahead.
MIN_BUFFER_NS = 10 * MILLISECOND
# In each update, the stall that is allowed for rises by at most this much, so that links can keep up, or decays.
MAX_STALL_INCREASE_NS = MILLISECOND
STALL_DECAY_FACTOR = 0.99
INITIAL_CLOCK_ERROR_NS = MILLISECOND
# Beyond the least lead, the lookahead covers this many hops between workers, and the stalls.
LOOKAHEAD_HOP_COUNT = 32


def compute_min_tick_ns(settings: Settings) -> int:
    """Pools run without lookahead, so there every wait for a turn delays a reservation."""
    return round(settings.worker_tick_us * MICROSECOND) // (POOLING_TICK_DIVISOR if settings.is_pooling else 1)


class Pacing:
    """The durations of one worker.

    `frame_interval_ns` separates two frames to one peer, and `tick_ns` two turns that no message has caused.
    `hop_ns` is the real time of a message to a neighboring worker, and `relay_ns` of an urgent one through a relay.
    No pair is born sooner than `min_lead_ns` after it is computed, so that a short lifetime still covers the real path.
    `clock_margin_ns` is the real time that the bound between two workers' clocks is expected to add to a pair's age.
    `path_ns` is the real age, with those bounds, that this worker's slowest paths give a pair at its correction.
    `relay_round_trip_ns` is to this worker's relays, and `peer_relay_round_trip_ns` the longest of a neighbor.

    Between two updates, `stall_ns` collects the longest wait of a message or a timer here, and `peer_stall_ns` that
    which a neighbor has reported.
    """

    def __init__(
        self, settings: Settings, lifetime_ns: int, has_peers: bool, runs_ahead: bool, max_lookahead_ns: int = 0
    ) -> None:
        self._lifetime_ns = lifetime_ns
        self._has_peers = has_peers
        self._runs_ahead = runs_ahead
        self.min_tick_ns = compute_min_tick_ns(settings)
        self._min_lookahead_ns = max(round(settings.lookahead_ms * MILLISECOND) * runs_ahead, 2 * self.min_tick_ns)
        self.max_lookahead_ns = max(
            MAX_MEASURED_LOOKAHEAD_NS, self._min_lookahead_ns + MAX_MIN_LEAD_NS, max_lookahead_ns
        )
        self.stall_ns = self.peer_stall_ns = self.allowed_stall_ns = self.path_ns = 0
        self.relay_round_trip_ns = self.peer_relay_round_trip_ns = 0
        self.update_durations(0, INITIAL_CLOCK_ERROR_NS, 0)

    def compute_hop_ns(self, round_trip_ns: int) -> int:
        """Return `hop_ns` for one path, which may be slower than the median."""
        return max(self.hop_ns, (round_trip_ns + self.frame_interval_ns + self.min_tick_ns) // 2)

    def update_durations(
        self, round_trip_ns: int, clock_error_ns: int, busy_fraction: float = 1, peer_path_ns: int = 0
    ) -> None:
        """Follow the median round trip, the width of the bounds on the relays' clocks, the load and the slowest path.

        `peer_path_ns` is the longest `path_ns` of a neighbor, whose corrections need the pairs of this worker's links.
        """
        load = min(busy_fraction / FULL_INTERVAL_BUSY_FRACTION, 1)
        interval_ns = round(load * min(FRAME_INTERVAL_SHARE * round_trip_ns, MAX_FRAME_INTERVAL_NS))
        self.frame_interval_ns = interval_ns if self._runs_ahead else 0
        self.tick_ns = max(self.min_tick_ns, self.frame_interval_ns)
        self.hop_ns = (round_trip_ns + self.frame_interval_ns + self.min_tick_ns) // 2 * self._has_peers
        relay_round_trip_ns = max(round_trip_ns, self.relay_round_trip_ns, self.peer_relay_round_trip_ns)
        self.relay_ns = relay_round_trip_ns + 2 * self.frame_interval_ns + self.min_tick_ns
        self.clock_margin_ns = 3 * clock_error_ns // 2 * self._has_peers
        stall_ns = min(max(self.stall_ns, self.peer_stall_ns), MAX_STALL_NS)
        # Without a lead, an allowance for stalls could only take the lifetime from every attempt.
        self.allowed_stall_ns = min(stall_ns, self.allowed_stall_ns + MAX_STALL_INCREASE_NS) * self._runs_ahead
        self.stall_ns = round(STALL_DECAY_FACTOR * min(self.stall_ns, MAX_STALL_NS))
        self.peer_stall_ns = round(STALL_DECAY_FACTOR * min(self.peer_stall_ns, MAX_STALL_NS))
        stalls_ns = STALL_ALLOWANCE_COUNT * self.allowed_stall_ns
        allowance_ns = max(stalls_ns, MIN_STALL_ALLOWANCE_NS)
        budget_ns = allowance_ns + TRIP_ALLOWANCE_COUNT * (self.hop_ns + self.relay_ns)
        # A herald must also really reach the far end before that end's declared measurement.
        lead_ns = max(budget_ns - self._lifetime_ns, (round_trip_ns + self.frame_interval_ns) * self._has_peers)
        path_lead_ns = max(self.path_ns, peer_path_ns) - self._lifetime_ns
        max_lead_ns = max(MAX_MIN_LEAD_NS, path_lead_ns + MIN_STALL_ALLOWANCE_NS)
        max_lead_ns = min(max_lead_ns, self.max_lookahead_ns - MIN_BUFFER_NS)
        self.min_lead_ns = min(max(lead_ns, path_lead_ns + allowance_ns), max_lead_ns) * self._runs_ahead
        buffer_ns = max(LOOKAHEAD_HOP_COUNT * self.hop_ns, stalls_ns) * self._runs_ahead
        buffer_ns = max(min(buffer_ns, MAX_MEASURED_LOOKAHEAD_NS - self.min_lead_ns), self._min_lookahead_ns)
        self.needed_lookahead_ns = min(buffer_ns + self.min_lead_ns, self.max_lookahead_ns)
