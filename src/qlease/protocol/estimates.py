"""The catalog's answer to `EstimateProgram`, and the estimate that a gateway forecasts from it."""

import msgspec

from qlease.model.program import Placement


class RuntimeCosts(msgspec.Struct, frozen=True):
    """What the cluster adds to a program's declared times.

    The running programs lengthen those by `load_factor`. The workers' CPU time and the measured round trips each need
    a time of their own, the longer of which is `min_duration_s`.
    `commit_ns` is the measured time from a report to the commit's news at a worker, beyond the declared delays.
    """

    load_factor: float
    min_duration_s: float
    commit_ns: int


class AdmissionEstimate(msgspec.Struct, frozen=True):
    """`duration_s` is the one by which admission judges a deadline. It needs only a `Demand`, and tends to be long."""

    placement: Placement
    mean_hop_count: float
    queue_wait_s: float
    duration_s: float
    costs: RuntimeCosts


class RunForecast(msgspec.Struct, frozen=True):
    """`duration_s` runs from the placement to the commit of the last result."""

    pair_count: float
    duration_s: float
    mean_remote_fidelity: float


class Estimate(msgspec.Struct, frozen=True):
    """The public estimate, whose `pair_count`, `duration_s` and fidelity are those of a `RunForecast`."""

    placement: Placement
    remote_operation_count: int
    mean_hop_count: float
    pair_count: float
    queue_wait_s: float
    duration_s: float
    mean_remote_fidelity: float
