"""Builds the body of a submission from a circuit and keyword options."""

import math
import numbers
import os
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Literal, TypeAlias, TypedDict, Unpack

import msgspec

from qlease.client.bindings import load_bindings
from qlease.client.sources import CircuitInput, convert_number, load_partition, load_source
from qlease.model.errors import InvalidInputError
from qlease.model.program import Relaxation, RunOptions, Submission
from qlease.model.schema import check_keys, convert_document
from qlease.model.testbed import ProgramNoise

BatchInput: TypeAlias = "CircuitInput | Submission | list[CircuitInput] | tuple[CircuitInput, ...]"
Bindings: TypeAlias = Mapping[Any, Iterable[float]] | Iterable[Iterable[float]] | str | os.PathLike[str]


class SubmissionOptions(TypedDict, total=False):
    """The fields of a submission besides its source. `partition` may also be the path of a partition file."""

    partition: Sequence[int] | str | os.PathLike[str] | None
    processor_count: int | None
    pinned: bool
    executions: int | None
    shots: int | None
    ideal: bool
    noise: Mapping[str, float] | ProgramNoise | None
    swapping: Literal["parallel", "sequential"] | None
    cutoff_ms: float | None
    min_pair_fidelity: float | None
    purification_rounds: int | None
    relaxation: Relaxation
    max_iterations: int | None
    optimize: bool | None
    deadline_s: float | None
    seed: int | None
    name: str | None


def get_executions(options: Mapping[str, Any]) -> int:
    """Return 1 for None, and for a value that `build_submission` refuses."""
    return int(value) if isinstance(value := options.get("executions"), numbers.Integral) else 1


def build_submission(circuit: "CircuitInput | Submission", **options: Unpack[SubmissionOptions]) -> Submission:
    """Return the request body for `circuit`. `options` replace the fields of a `Submission`."""
    check_keys(options, Submission.__struct_fields__, "invalid submission")
    if isinstance(partition := options.get("partition"), str | os.PathLike):
        options["partition"] = load_partition(partition)
    if isinstance(deadline_s := options.get("deadline_s"), float) and not math.isfinite(deadline_s):
        raise InvalidInputError(f"deadline_s must be finite, not {deadline_s}")
    base = circuit if isinstance(circuit, Submission) else Submission(load_source(circuit, get_executions(options)))
    try:
        fields = msgspec.to_builtins(options, enc_hook=_convert_option)
        run_fields = {key: value for key, value in fields.items() if key in RunOptions.__struct_fields__}
        convert_document(run_fields, RunOptions, "invalid submission")
        return msgspec.convert(msgspec.structs.asdict(base) | fields, Submission)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid submission: {error}") from error


def _convert_option(value: object) -> object:
    return dict(value) if isinstance(value, Mapping) else convert_number(value)


def build_batch_submission(
    circuit: "BatchInput", bindings: Bindings | None, **options: Unpack[SubmissionOptions]
) -> Submission:
    """Return the request body of a batch. Without `bindings`, `circuit` is a list, or a `Submission` of a batch."""
    if isinstance(circuit, list | tuple):
        if bindings is not None:
            raise InvalidInputError("bindings apply to one circuit, not to a list of circuits")
        circuit = Submission(sources=tuple(load_source(item, get_executions(options)) for item in circuit))
    elif bindings is not None:
        source, columns = load_bindings(
            circuit.source if isinstance(circuit, Submission) else circuit, bindings, get_executions(options)
        )
        base = circuit if isinstance(circuit, Submission) else Submission(source)
        circuit = msgspec.structs.replace(base, bindings=columns)
    submission = build_submission(circuit, **options)
    if submission.bindings is None and submission.sources is None:
        raise InvalidInputError("a batch needs bindings, with one value of each input per point, or a list of circuits")
    return submission
