"""How many executions give a program's counts their binomial error.

With m shots in each execution and a shot correlation r, a count has 1 + (m - 1) r times its binomial variance.
See journal/default-executions.md.
"""

import math

import msgspec

# The variance of any count over its binomial variance. The standard errors are then within factors of 1.22 and 1.41.
MAX_VARIANCE_RATIO = 1.5
MAX_SINGLE_EXECUTION_VARIANCE_RATIO = 2.0


class DefaultExecutions(msgspec.Struct, frozen=True, array_like=True):
    """What it takes to choose a program's executions again, for the routes that it really gets.

    The compiler has chosen them for `shot_correlation`. `idle_error_rate` has the errors per nanosecond while every
    data qubit waits. A point may have `max_count` executions, with barriers of `barrier_ns`.
    `join_wait_count` is that of `count_join_waits`.
    """

    shot_correlation: float
    idle_error_rate: float
    barrier_ns: int
    max_count: int
    has_default_shots: bool
    join_wait_count: float = 0.0


def count_executions(shots: int, shot_correlation: float) -> int:
    """Return the fewest executions with which `shots` are within the limits on the variance ratio."""
    if 1 + (shots - 1) * shot_correlation <= MAX_SINGLE_EXECUTION_VARIANCE_RATIO:
        return 1
    return math.ceil(shots / _count_shared_shots(shot_correlation, MAX_VARIANCE_RATIO))


def compute_max_shots(execution_count: int, shot_correlation: float) -> int:
    """Return the most shots for which `execution_count` executions suffice. `shot_correlation` must be positive."""
    return max(
        execution_count * _count_shared_shots(shot_correlation, MAX_VARIANCE_RATIO),
        _count_shared_shots(shot_correlation, MAX_SINGLE_EXECUTION_VARIANCE_RATIO),
    )


def _count_shared_shots(shot_correlation: float, variance_ratio: float) -> int:
    """Return the most shots that may share one execution."""
    return math.floor(1 + (variance_ratio - 1) / shot_correlation)
