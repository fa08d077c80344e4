"""Tells whether the separate submissions of one call change each other's noise if they run side by side.

The cluster orders only the programs of one batch; see `compiler.executions.is_noise_load_dependent`.
"""

from collections.abc import Iterable, Sequence
from enum import Enum, auto

from qlease.client.client import Client
from qlease.client.handles import Runner
from qlease.model.batch import BatchStatus
from qlease.model.program import ProgramStatus, Submission
from qlease.model.testbed import TestbedSpec, apply_noise


class Interference(Enum):
    """With `IF_PAIRS_ARE_STORED`, only a run shows it, because the scheduler chooses the hops and the rounds."""

    NEVER = auto()
    IF_PAIRS_ARE_STORED = auto()
    ALWAYS = auto()


def predict_interference(runner: Runner, submissions: Sequence[Submission]) -> Interference:
    """`submissions` differ only in their circuits, shots, seeds and names.

    A virtual cluster runs each one alone. Explicit `executions` ask for overlap.
    """
    if not isinstance(runner, Client) or len(submissions) < 2 or all(item.shots == 0 for item in submissions):
        return Interference.NEVER
    first = submissions[0]
    if first.ideal or first.executions is not None:
        return Interference.NEVER
    if (
        first.purification_rounds
        or has_variable_noise(apply_noise(runner.get_testbed(), first.noise))
        or runner.get_configuration().settings["policy"] == "reserve-after-herald"
    ):
        return Interference.ALWAYS
    return Interference.IF_PAIRS_ARE_STORED


def has_variable_noise(spec: TestbedSpec) -> bool:
    """Return whether the noise of any program on `spec` may depend on its waits or its placement."""
    return bool(spec.t1_ms or spec.t2_ms or spec.processor_overrides or spec.link_overrides)


def has_stored_pairs(statuses: Iterable[ProgramStatus | BatchStatus]) -> bool:
    """Return whether a remote gate of the completed `statuses` had several hops or purification."""
    programs = (
        item for status in statuses for item in (status.programs if isinstance(status, BatchStatus) else [status])
    )
    return any(program.consumed_pair_count > program.remote_operation_count for program in programs)
