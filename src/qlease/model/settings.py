"""Runtime policies and tuning values. Unlike the testbed, they describe no physics."""

from typing import Annotated, Any, Final, Literal

import msgspec
from msgspec import Meta

from qlease.model.errors import InvalidInputError
from qlease.model.frame import CorrectionMode
from qlease.model.schema import convert_document

Positive = Annotated[float, Meta(gt=0)]

# A worker reports only between its sleeps, so its timeout must span this many.
_MIN_TICKS_PER_TIMEOUT: Final = 10


class Settings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Cluster-wide settings. `time_scale` stretches their durations, except where noted.

    Starting a cluster checks the ranges. A stored value outside its range is moved to the nearer bound.
    """

    # When a pair is reserved. `reserve-after-herald` fills pools of pairs in advance, which can speed up a dependent
    # chain on slow, idle links. It is off because each operation takes a second coordinator trip and holds its slots
    # meanwhile; turn it on when a pair takes three round trips or more to generate. With `greedy`, the control of the
    # hold-and-wait experiment, a multi-hop operation claims nothing. See journal/reservation.md.
    policy: Literal["reserve-ahead", "reserve-after-herald", "greedy"] = "reserve-ahead"
    # How a multi-hop operation claims its route. All but `window` exist for comparison: under contention they have less
    # goodput or waste more pairs. `calendar` spaces a link's bookings in time, and `calendar-release` also books again
    # if a link is behind at the start. `wound-wait` claims one processor after another, and at a conflict aborts a
    # younger claim or waits. `try-release` backs off instead, for up to 17 attempts. See journal/data-plane.md.
    claim_protocol: Literal["window", "calendar-release", "calendar", "try-release", "wound-wait"] = "window"
    # `sequential` generates one hop after another. It exists for comparison: long routes are slower, and more pairs
    # expire. See journal/swapping.md.
    swapping: Literal["parallel", "sequential"] = "parallel"
    # `ledger` sends corrections through a ledger replica's event loop. It gains nothing; it is the control of the
    # queueing-delay experiment. See journal/scale-failures.md.
    feed_forward: Literal["relay", "ledger"] = "relay"
    # The spacing of a calendar's bookings, as a multiple of the mean generation time.
    calendar_slack: Positive = 0.9
    # `frame` defers corrections in a Pauli frame. `wait` has every successor wait for its corrections, and `local`
    # defers them only within a processor. Those two exist for comparison: dependent programs take several times longer.
    # See journal/pauli-frames.md.
    corrections: CorrectionMode = "frame"
    # Under `reserve-after-herald`, the declared time that a coordinator takes to commit a reservation.
    latency_margin_ms: Annotated[float, Meta(ge=0)] = 4.0
    # How far ahead of the real clock the devices are computed, which is the stall that costs nothing. A program's first
    # operations can wait this long for a busy link. `time_scale` does not stretch it. More than 200 ms, times a
    # `time_scale` above 1, counts as that much, because final states wait for it.
    lookahead_ms: Annotated[float, Meta(ge=0, le=1000)] = 40.0
    # The shortest sleep of a worker. Longer sleeps save wakeups. `time_scale` does not stretch it.
    worker_tick_us: Annotated[float, Meta(ge=0)] = 1000.0
    # Workers, relays and a local cluster's leaders ask for SCHED_RR, and the cluster for a larger CPU share. That needs
    # root, or the `rtprio` and `nice` limits. Otherwise they use short time slices and a session for each node.
    # A deployment's one-core hosts never ask, because a busy node would starve their network.
    real_time_priority: bool = True
    # The relays through which each bit travels. With 1, a relay's failure rolls back the programs of its workers, and
    # the relays' frames are halved.
    relay_copy_count: Annotated[int, Meta(ge=1, le=7)] = 2

    # The operations leased beyond a program's committed count on a busy shard. An idle shard leases several times more.
    lease_window: Annotated[int, Meta(ge=1)] = 2048
    # How long a worker's leases last after the shard's last commit. A lower bound would end them between renewals.
    lease_duration_ms: Annotated[float, Meta(ge=1000, le=3_600_000)] = 1500.0
    # The silence of a worker after which its programs roll back. A lower bound would fire between heartbeats.
    worker_timeout_ms: Annotated[float, Meta(ge=300, le=3_600_000)] = 450.0
    # The silence of a leader after which its followers elect another. Above about 400, a failover breaks P5's limit.
    election_timeout_ms: Annotated[float, Meta(ge=50, le=3_600_000)] = 150.0
    # How long a deployment's host is dead before its replicas move to a spare host. With 0 they never do.
    repair_after_s: Annotated[float, Meta(ge=0)] = 300.0

    # `load-aware`, `shortest-path`, or "module:Class" naming a subclass of `scheduler.policy.PlacementPolicy`.
    placement: str = "load-aware"
    # The programs that may run at once. Slow hosts lower the effective limit.
    max_running_programs: Annotated[int, Meta(ge=1)] = 400
    # Whether slow hosts lower that limit. Without, an overload slows every program instead of filling the queue.
    adaptive_running_limit: bool = True
    # The accepted programs that may wait for a placement.
    max_queued_programs: Annotated[int, Meta(ge=0)] = 200
    # The share of late corrections above which fewer programs run, if workers lag as well.
    max_late_share: Annotated[float, Meta(gt=0, le=1)] = 0.001
    # The unfinished work, on one link or the whole testbed, beyond which the heaviest users are refused.
    max_backlog_s: Positive = 30.0
    # How long a program waits for a pinned processor or a cut link before it fails.
    unavailable_timeout_s: Positive = 60.0
    # A program is refused if its results would leave less free space than this on any replica.
    min_free_disk_mib: Annotated[int, Meta(ge=0)] = 512

    # Workers record what their devices did in their data directories, so that the audit can catch a herald or a use
    # that the ledger never saw. It is off because the files cost CPU time and grow without bound; turn it on for
    # fault tests and audited runs. It changes only while the cluster is stopped. See journal/fault-simulation.md.
    trace: bool = False

    @property
    def correction_mode(self) -> CorrectionMode:
        """A pool's pairs are older than their operations, so they could not outlast the corrections before them."""
        return "wait" if self.is_pooling else self.corrections

    @property
    def booked_work_factor(self) -> float:
        """A booked pair's share of its link, in generation times. Closer bookings do not make a link faster."""
        return max(self.calendar_slack, 1) if self.has_calendars else 1

    @property
    def has_calendars(self) -> bool:
        """Whether multi-hop attempts book their links in calendars."""
        return self.policy == "reserve-ahead" and self.claim_protocol in ("calendar", "calendar-release")

    @property
    def is_pooling(self) -> bool:
        return self.policy == "reserve-after-herald"


def convert_reported_settings(values: dict[str, Any], location: str) -> Settings:
    """Return the settings that any release reported. One that this release does not have cannot be applied."""
    known = {key: value for key, value in values.items() if key in Settings.__struct_fields__}
    return convert_document(msgspec.to_builtins(known), Settings, location)


def check_consistency(settings: Settings) -> None:
    """Raise `InvalidInputError` if fields that are each in range keep programs from finishing together."""
    tick_ms = settings.worker_tick_us / 1000
    if _MIN_TICKS_PER_TIMEOUT * tick_ms > settings.worker_timeout_ms:
        raise InvalidInputError(
            f"settings: worker_timeout_ms is {settings.worker_timeout_ms:g}; with worker_tick_us "
            f"{settings.worker_tick_us:g} it must be at least {_MIN_TICKS_PER_TIMEOUT * tick_ms:g}"
        )
