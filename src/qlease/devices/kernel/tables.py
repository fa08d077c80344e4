"""The records of a kernel. Index 0 of `nodes`, `attempts` and `runs` is unused, and stands for none.

Times are declared times. The controller's tables have *kernel time*, which stands still while its host is late. Rows
that leave it have network time, which is `Counters.pause_ns` later.
"""

from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from qlease.devices.kernel.array_table import ArrayTable
from qlease.model.purification import INPUT_PAIRS

Records = NDArray[Any]
Record = Any

NEVER_NS: Final = 1 << 62
# The most edges that one task follows, which bounds the space that it needs.
EDGES_PER_TASK: Final = 8


def _define_record(int64: str = "", int32: str = "", float64: str = "") -> np.dtype[Any]:
    groups = ((int64, "<i8"), (float64, "<f8"), (int32, "<i4"))
    fields = [(name, code) for names, code in groups for name in names.split()]
    assert not any(hasattr(np.record, name) for name, _ in fields), "uncompiled code would read a method instead"
    return np.dtype((np.record, np.dtype(fields, align=True)))


# The kinds of node. `owner` is a run below `FIRST_ATTEMPT_KIND`, and then an attempt below `FIRST_DEVICE_KIND`.
START_ROW: Final = 0
FINISH_ROW: Final = 1
FOLLOW_EDGES: Final = 2
FOLLOW_FRAME_EDGES: Final = 3
FRAME_OUTPUT: Final = 4
BOOK_ROUTE: Final = 5
JOIN_POOL: Final = 6
EMPTY_POOL: Final = 7
FIRST_ATTEMPT_KIND: Final = 8
BEGIN_ATTEMPT: Final = 8
CLAIM_STOP: Final = 9
START_ROUTE: Final = 10
ORDER_PAIRS: Final = 11
REQUEST: Final = 12
END_TIME_SLICE: Final = 13
CUTOFF: Final = 14
ABORT: Final = 15
DROP_SPARE: Final = 16
END_ROUND: Final = 17
BEGIN_EXCLUSION: Final = 18
END_EXCLUSION: Final = 19
BEGIN_OPERATION: Final = 20
FIRST_DEVICE_KIND: Final = 21
BIRTH: Final = 21
HERALD: Final = 22
RELEASE_SLOTS: Final = 23
WAKE_WAITERS: Final = 24
FILL_POOL: Final = 25

# How a route of several hops is claimed.
WINDOW: Final = 0
CALENDAR: Final = 1
CALENDAR_RELEASE: Final = 2
TRY_RELEASE: Final = 3
WOUND_WAIT: Final = 4
GREEDY: Final = 5

# An event, a task, or an entry of a queue. It is obsolete once its owner has another `version`.
# `order` counts the nodes that were created before it, and decides between equal keys.
NODE: Final = _define_record("key order child sibling kind owner version argument execution value")
# The inputs that one operation or frame node has had so far.
JOIN: Final = _define_record("key time_ns signal_ns", "missing_count value argument")
# `commit_ns` is the declared time for which a coordinator holds a reservation of pool pairs, or -1 without pools.
# `Tables.wheel` has `wheel_count` events, of which none is before `wheel_bucket`.
# `distant_events` takes `distant_budget` more events before its obsolete ones are removed.
COUNTERS: Final = _define_record(
    "now_ns horizon_ns pause_ns max_age_ns max_slack_ns overdue_ns time_slice_ns commit_ns protocol headroom "
    "is_tracing tasks free_node free_node_count free_attempt free_attempt_count free_step free_step_count "
    "event_count node_order "
    "join_count random_index fault_count claim_count herald_count step_count local_count slot_count message_count "
    "bucket_shift short_hold_ns max_period_ns first_known_bucket known_bucket_limit is_backbone period_count "
    "distant_events distant_budget wheel_bucket wheel_count"
)

# One operation of one part. `kind` is as in `PartGraph`. An edge leads `step` executions ahead, and `is_signal` if it
# crosses a coordinator. The edges of a frame have a `weight` instead.
ROW: Final = _define_record(
    "duration_ns path_ns",
    "operation rank kind roles processor input_count first_edge edge_count first_route route_count frame_source",
)
EDGE: Final = _define_record(int32="target step weight is_signal")
# An output has an `operation`. Its targets are rows on the controller and processors on an executor, or else -1.
FRAME_NODE: Final = _define_record(int32="first_edge edge_count input_count operation first_target second_target")
# The first route between two parts has the queue of their attempts, which `is_served` by one event, waiter or claim.
# No attempt competes with a deadline before `earliest_ns`.
# With sequential swaps, `generation_step` is as `choose_generation_step` returns it.
# Purification has taken `owed_count` pairs beyond one for each hop and turn, for which the queue yields later turns.
ROUTE: Final = _define_record(
    "first_stop hop_count waiters is_served earliest_ns generation_step round_count owed_count"
)
# A processor of a route, and the link to the next.
STOP: Final = _define_record(int32="processor link", float64="werner_parameter")
# The `first_` fields are the offsets of the run's segments in the arrays that all runs share.
# Unless `coherence_ns` is 0, the kernel follows the states of its pairs, and sums its operations' fidelities.
# Its attempts take only spares that were born after `pool_start_ns`, the time of its last barrier.
# After each `group_operation_count` operations it starts like a new program.
# Its random states are 0 unless it has a stream of its own.
RUN: Final = _define_record(
    "number version operation_count executions execution_path_ns rank_limit allowance_ns defers_corrections "
    "tracking_worker first_row first_edge first_route first_stop first_frame_node first_frame_edge frame_node_count "
    "is_sequential cutoff_ns max_age_ns row_count route_count unleased open_paths attempt_count join_count "
    "busy_until_ns is_faulted has_barriers pool_start_ns group_operation_count first_random_state second_random_state",
    float64="coherence_ns min_fidelity fidelity_sum",
)

# `claimed_count` attempts of several hops have a claim, and `active_count` of those have started. `free_count` slots
# are neither lent to a link nor full. `claimants` has the claims that `wound-wait` may abort.
# `swap_claim_count` bookings will need a slot beyond their claim. Only `exclusive_attempt` gets slots, if not 0.
# `slot_loans` explains the fields from `is_divided` to `last_bucket`.
PROCESSOR: Final = _define_record(
    "worker slot_count free_count claim_limit claimed_count active_count booked_deadline_ns measurement_ns delay_ns "
    "is_divided is_draining backbone_slot_count shared_until_ns last_bucket first_port port_count waiters claimants "
    "swap_claim_count exclusive_attempt",
    float64="swap_probability",
)
# What the scheduler knows of a link. It has ordered `demand_count` pairs and lent `lent_count` slots of each end, until
# it has their heralds. Routes have booked `booked_count` pairs, and `window` of their bookings may overlap.
# `spare_count` of its pairs are for a pool. A booking may pass one-hop requests while `booking_turn` is positive.
LINK: Final = _define_record(
    "first_end second_end delay_ns generation_ns credit_limit demand_count lent_count booked_requests one_hop_requests "
    "booked_count booked_deadline_ns booking_turn waiters calendar_ns spacing_ns window backlog_limit "
    "spare_limit spare_count spares pool_count pools"
)
# What only a link's generator knows. It has `request_count` orders without a pair, and `credit_count` slots.
# It generates from `start_ns` to `end_ns`. In a region, its `lent_periods` are from `next_period` to `period_limit`.
# The backbone may generate for a `share` of the time, which covers its past generations by `virtual_finish_ns`.
# The `freed_count` fields are the slots that each shared end has freed during the attempt that ends at `end_ns`.
GENERATOR: Final = _define_record(
    "period_ns request_count first_credit credit_count version start_ns end_ns birth_ns herald_count next_period "
    "period_limit virtual_finish_ns first_freed_count second_freed_count",
    float64="log_failure loss_probability share",
)
# One try of a remote operation. `version` changes with each try, and `operation_version` with each operation.
# `expiry_ns` is that of its oldest heralded pair in kernel time, and `oldest_ns` that pair's birth in network time.
# It `has_timed_out` if an earlier try's heralds were too far apart for the cutoff, the minimum or the pair lifetime.
# It `is_contended` if an order of this try has met another booking or a lack of slots. See `exclusion`.
# A spare pair of a pool is an attempt whose `key` is `SPARE_KEY`.
ATTEMPT: Final = _define_record(
    "run version operation_version next_free key execution first_row second_row first_ready_ns second_ready_ns "
    "first_signal_count second_signal_count deadline_ns priority claim_number is_claiming start_ns assigned_ns "
    "hop_count round_count generation_step heralded_count first_herald_ns expiry_ns oldest_ns outcome has_timed_out "
    "is_contended contended_timeout_count is_exclusive"
)
# An attempt's state at one processor of its route, and on the link to the next. `pause_ns` is that of the birth.
# With purification, `is_claimed` and `is_active` count slots, and `is_booked` counts as that many bookings.
HOP: Final = _define_record(
    "offset_ns start_ns birth_ns pause_ns processor link state sequence request is_claimed is_active is_booked "
    "is_released has_swap_claim"
)
PLANNED: Final = 0
ORDERED: Final = 1
BORN: Final = 2
HERALDED: Final = 3
# A pair of a hop, or the output of a round of purification, with its state at `birth_ns`.
INPUT: Final = _define_record("start_ns birth_ns pause_ns sequence storage_ns use", float64="x y z")
INPUTS_PER_HOP: Final = len(INPUT_PAIRS) + 1

# What the controller computes. The fields of a herald are those of a report's row, which has no `RESERVATION_ROW`.
RESERVATION_ROW: Final = -1
HERALD_ROW: Final = _define_record("run key sequence time_ns requested_ns storage_ns", "kind value position link")
LOCAL_ROW: Final = _define_record("run finished_ns", "number worker")
SLOT_ROW: Final = _define_record("processor start_ns end_ns")
PERIOD_ROW: Final = _define_record("link start_ns end_ns")
# One processor's share of an operation that sends or needs a message. It must have `input_count` messages, those that
# it waits for by `ready_ns`. `first_end` and `last_end` are processors. An executor fills `bits`,
# `frame_value`, `birth_ns` (a lower bound for `oldest_ns` on its own clock) and `age_ns` (an upper bound at `due_ns`).
STEP: Final = _define_record(
    "run key ready_ns finished_ns due_ns oldest_ns storage_ns swap_bits_ns birth_ns age_ns previous_sequence "
    "next_sequence",
    "kind roles worker processor first_end last_end position hop_count frame_source input_count bits frame_value",
)
LOCAL_STEP: Final = 0
END_STEP: Final = 1
SWAP_STEP: Final = 2
SIGNAL_STEP: Final = 3
# Beside the roles of a `PartGraph`: the successors wait for the correction; an input arrived after `ready_ns`.
AWAITS_CORRECTION: Final = 1 << 8
IS_LATE: Final = 1 << 9

# What executors send each other. `target` is a processor, or a frame's source node, which takes `count` messages.
MESSAGE: Final = _define_record("run time_ns", "kind worker number target value count")
CORRECTION_MESSAGE: Final = 0
SIGNAL_MESSAGE: Final = 1
FRAME_MESSAGE: Final = 2
SOURCE_MESSAGE: Final = 3


_ITEM_TYPES: Final[dict[str, np.dtype[Any]]] = {
    "counters": COUNTERS,
    "nodes": NODE,
    "joins": JOIN,
    "runs": RUN,
    "rows": ROW,
    "edges": EDGE,
    "frame_nodes": FRAME_NODE,
    "routes": ROUTE,
    "stops": STOP,
    "processors": PROCESSOR,
    "links": LINK,
    "generators": GENERATOR,
    "wheel": np.dtype(np.int64),
    "ports": np.dtype(np.int64),
    "attempts": ATTEMPT,
    "randoms": np.dtype(np.float64),
    "open_steps": STEP,
    "lent_periods": PERIOD_ROW,
    "heralds": HERALD_ROW,
    "steps": STEP,
    "locals": LOCAL_ROW,
    "slots": SLOT_ROW,
    "periods": PERIOD_ROW,
    "messages": MESSAGE,
}


_MATRICES: Final = {
    "hops": (HOP, 2),
    "inputs": (INPUT, 2),
    "credits": (np.dtype(np.int64), 2),
    "slot_use": (np.dtype(np.int16), 2),
}


class Tables(ArrayTable, layout={name: (dtype, 1) for name, dtype in _ITEM_TYPES.items()} | _MATRICES):
    """Everything that a kernel reads and writes. An executor leaves the controller's arrays empty, and the reverse.

    `hops` and `inputs` have a row for each attempt, and `credits` a ring for each generator, with the times at which
    its credits arrive. `ports` lists each processor's links. `randoms` is uniform in [0, 1).
    `open_steps` has the steps that wait for messages. The last six arrays are outputs.
    """

    counters: Records
    nodes: Records
    joins: Records
    runs: Records
    rows: Records
    edges: Records
    frame_nodes: Records
    routes: Records
    stops: Records
    processors: Records
    links: Records
    generators: Records
    credits: Records
    slot_use: Records
    wheel: Records
    ports: Records
    attempts: Records
    hops: Records
    inputs: Records
    randoms: Records
    open_steps: Records
    lent_periods: Records
    heralds: Records
    steps: Records
    locals: Records
    slots: Records
    periods: Records
    messages: Records
