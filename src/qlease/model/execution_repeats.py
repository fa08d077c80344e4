"""The executions that a program ran again because a rollback had interrupted their waits for pairs."""

from collections.abc import Sequence

import msgspec


class ExecutionRepeat(msgspec.Struct, frozen=True):
    """The `count` executions from `replacement` on stand for those from `interrupted` on, which get no shots."""

    interrupted: int
    replacement: int
    count: int


def list_sampled_executions(execution_count: int, repeats: Sequence[ExecutionRepeat]) -> list[int]:
    """Return the executions among which the shots and the points are divided, in that order.

    `repeats` is by ascending `replacement`. A replacement takes the position of its original, because long executions
    are the likeliest to be interrupted, and must not collect in the last point.
    """
    executions: list[int | None] = list(range(execution_count))
    for repeat in reversed(repeats):
        replacements = slice(repeat.replacement, repeat.replacement + repeat.count)
        executions[repeat.interrupted : repeat.interrupted + repeat.count] = executions[replacements]
        executions[replacements] = [None] * repeat.count
    return [execution for execution in executions if execution is not None]
