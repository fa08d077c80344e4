"""The parameters that a sweep can vary: testbed keys, settings, submission fields and `link_rate`."""

import warnings
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import msgspec

from qlease.client.sources import convert_number
from qlease.cluster.options import ClusterOptions, build_default_settings
from qlease.model.errors import InvalidInputError
from qlease.model.program import RunOptions, Submission
from qlease.model.schema import check_keys, convert_document
from qlease.model.settings import Settings
from qlease.model.testbed import ProgramNoise, TestbedSpec, remove_overridden_keys
from qlease.model.testbed_file import parse_testbed

LINK_RATE = "link_rate"
# `processor_count` is a testbed key too, so the submission's field goes by its command-line name.
_SUBMISSION_FIELDS = {"processors": "processor_count"} | {
    key: key
    for key in ("executions", "optimize", "relaxation", "max_iterations", "deadline_s", *RunOptions.__struct_fields__)
    if key != "noise"
}
PARAMETER_NAMES = (*TestbedSpec.__struct_fields__, *Settings.__struct_fields__, *_SUBMISSION_FIELDS, LINK_RATE)


class PointConfiguration(NamedTuple):
    """`noise` has the values of the testbed keys that a program's `noise` can also set."""

    testbed: TestbedSpec
    settings: Settings
    submission_fields: dict[str, Any]
    noise: dict[str, Any]


def list_private_keys(keys: Iterable[str]) -> list[str]:
    """Return those of `keys` that no submission can change, so that a sweep of them needs a private cluster."""
    check_keys(keys := list(keys), PARAMETER_NAMES, "sweep")
    return [key for key in keys if key not in (*_SUBMISSION_FIELDS, *ProgramNoise.__struct_fields__)]


def normalize_value(value: object) -> Any:
    """Return a NumPy value as a built-in one, and a policy class as "module:Class"."""
    if isinstance(value, type):
        return f"{value.__module__}:{value.__qualname__}"
    return msgspec.to_builtins(value, enc_hook=convert_number)


def build_configuration(
    testbed: TestbedSpec, settings: Settings | None, values: Mapping[str, Any]
) -> PointConfiguration:
    """Return `testbed` and `settings` with `values` applied, or raise `InvalidInputError`."""
    check_keys(values, PARAMETER_NAMES, "sweep")
    spec = _apply_testbed_values(testbed, values)
    overrides = {key: value for key, value in values.items() if key in Settings.__struct_fields__}
    options = ClusterOptions(settings=settings, setting_overrides=overrides)
    fields = {field: values[key] for key, field in _SUBMISSION_FIELDS.items() if key in values}
    convert_document({"source": "", **fields}, Submission, "sweep")
    noise = {key: value for key, value in values.items() if key in ProgramNoise.__struct_fields__}
    return PointConfiguration(spec, options.resolve_settings(build_default_settings(spec)), fields, noise)


def warn_of_overrides(testbed: TestbedSpec, keys: Iterable[str]) -> None:
    """Warn of each of `keys` that leaves some devices of `testbed` as they are."""
    overrides = msgspec.to_builtins([*testbed.link_overrides, *testbed.processor_overrides])
    for key in keys:
        names = {"attempt_period_us", "success_probability"} if key == LINK_RATE else {key}
        if key not in ProgramNoise.__struct_fields__ and (count := sum(not names.isdisjoint(o) for o in overrides)):
            warnings.warn(
                f"sweep: {count} device(s) of the testbed override {key}, and keep their values", stacklevel=3
            )


def _apply_testbed_values(testbed: TestbedSpec, values: Mapping[str, Any]) -> TestbedSpec:
    """A key of `ProgramNoise` applies to every device, as it does in a submission to a shared cluster."""
    table = msgspec.to_builtins(remove_overridden_keys(testbed, values.keys() & ProgramNoise.__struct_fields__))
    if "processor_count" in values:
        del table["links"]
    table |= {key: value for key, value in values.items() if key in TestbedSpec.__struct_fields__}
    if isinstance(round_trip_ms := table["coordinator_round_trip_ms"], int | float):
        table["coordinator_round_trip_ms"] = [round_trip_ms, round_trip_ms]
    spec = parse_testbed(table, "sweep")
    if LINK_RATE not in values:
        return spec
    rate = values[LINK_RATE]
    if "attempt_period_us" in values or not isinstance(rate, int | float) or not rate > 0:
        raise InvalidInputError(f"{LINK_RATE} is {rate!r}; it must be positive, and it excludes attempt_period_us")
    return parse_testbed(table | {"attempt_period_us": 1e6 * spec.success_probability / rate}, "sweep")
