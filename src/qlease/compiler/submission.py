"""Decodes a submission and validates the fields that do not depend on its circuit."""

import difflib
import re

import msgspec

from qlease.compiler import limits
from qlease.model.batch import MAX_POINTS, MAX_PROGRAMS
from qlease.model.errors import InvalidInputError, LimitExceededError
from qlease.model.program import RunOptions, Submission
from qlease.model.schema import convert_document
from qlease.model.testbed import ProgramNoise

_DECODER = msgspec.json.Decoder(Submission)


def decode_submission(body: bytes) -> Submission:
    """Return the submission in the JSON document `body`."""
    try:
        return _DECODER.decode(body.removeprefix(b"\xef\xbb\xbf"))
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        message = f"invalid submission: {str(error)[:300]}"
        unknown = re.search("unknown field `(.*?)`", message)
        struct = ProgramNoise if message.endswith("`$.noise`") else Submission
        matches = difflib.get_close_matches(unknown[1], struct.__struct_fields__, 1) if unknown else []
        raise InvalidInputError(message + (f"; did you mean `{matches[0]}`?" if matches else "")) from None


def validate_submission(submission: Submission) -> None:
    """Raise `InvalidInputError` if a field is out of range or contradicts another."""
    convert_document(msgspec.to_builtins(submission.get_run_options()), RunOptions, "invalid submission")
    _check_range("executions", submission.executions, 1, limits.MAX_EXECUTIONS)
    _check_range("shots", submission.shots, 0, limits.MAX_SHOTS)
    _check_range("max_iterations", submission.max_iterations, 1, limits.MAX_LOOP_ITERATIONS)
    _check_range("seed", submission.seed, 0, limits.MAX_SEED)
    _check_range("processor_count", submission.processor_count, 1, limits.MAX_QUBITS)
    if submission.deadline_s is not None and not submission.deadline_s > 0:
        raise InvalidInputError(f"deadline_s must be positive, not {submission.deadline_s}")
    _check_range("deadline_s", submission.deadline_s, 0, limits.MAX_DEADLINE_S)
    if submission.name is not None:
        _check_range("the length of name", len(submission.name), 0, limits.MAX_NAME_LENGTH)
        if re.search("[\x00-\x1f\x7f-\x9f\ud800-\udfff]", submission.name):
            raise InvalidInputError("name must not contain control characters or surrogates")
    if submission.bindings is not None:
        _check_bindings(submission.bindings)
    if submission.sources is not None:
        if submission.source or submission.bindings is not None:
            raise InvalidInputError("sources excludes source and bindings")
        _check_range("the number of sources", len(submission.sources), 1, MAX_PROGRAMS)
    elif not submission.source:
        raise InvalidInputError("invalid submission: `source` is empty or missing")
    if submission.partition and not 0 <= min(submission.partition) <= max(submission.partition) < 2**64:
        raise InvalidInputError("the entries of partition must not be negative, and must be below 2**64")
    if submission.pinned and submission.partition is None:
        raise InvalidInputError("pinned needs a partition: one physical processor index per qubit")


def _check_bindings(bindings: dict[str, tuple[float, ...]]) -> None:
    point_counts = sorted(set(map(len, bindings.values())))
    if len(point_counts) != 1:
        raise InvalidInputError(f"bindings needs equally many values for each input; it has {point_counts[:10]}")
    _check_range("the number of points in bindings", point_counts[0], 1, MAX_POINTS)


def _check_range(field: str, value: float | None, minimum: int, maximum: int) -> None:
    if value is not None and value < minimum:
        raise InvalidInputError(f"{field} must be at least {minimum}, not {value}")
    if value is not None and value > maximum:
        raise LimitExceededError(f"{field} is {value}, which exceeds the limit of {maximum:,}")
