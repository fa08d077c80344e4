"""The options of a single-machine cluster, their defaults, and their agreement with stored data."""

import contextlib
import math
import os
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Final, Literal

import msgspec

from qlease.cluster.config import ClusterConfig
from qlease.model.errors import InvalidInputError
from qlease.model.schema import convert_document
from qlease.model.settings import Settings, check_consistency
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.model.testbed_file import validate_testbed
from qlease.protocol.assignment import assign_devices
from qlease.protocol.layout import Layout
from qlease.protocol.layout_history import MUTABLE_SETTINGS
from qlease.protocol.versions import MAX_PROTOCOL_VERSION

PER_DEVICE: Final = "per-device"
COORDINATOR_COUNTS: Final = (3, 5, 7)
MAX_ROLE_COUNT: Final = 256
# With fewer of either, one worker is both the controller and the executor.
CORES_PER_EXECUTOR: Final = 4
PROCESSORS_PER_EXECUTOR: Final = 48


@dataclass(frozen=True, kw_only=True)
class ClusterOptions:
    """None selects the stored value of an existing cluster, and otherwise a default for this machine.

    Relays, gateways and sampler processes are counted per coordinator, and compiler processes per gateway.
    `setting_overrides` apply on top of `settings`. A cluster that `is_owned` stops when the process that started it
    exits. One that `is_embedded` is owned, has small defaults, and deletes the data that it created if its owner dies.
    """

    testbed: TestbedSpec | None = None
    coordinator_count: int | None = None
    worker_count: int | Literal["per-device"] | None = None
    shard_count: int | None = None
    relay_count: int | None = None
    spare_count: int | None = None
    gateway_count: int | None = None
    compiler_process_count: int | None = None
    sampler_process_count: int | None = None
    has_regional_schedulers: bool | None = None
    settings: Settings | None = None
    setting_overrides: Mapping[str, object] = field(default_factory=dict)
    use_tls: bool | None = None
    restart: bool | None = None
    is_owned: bool = False
    is_embedded: bool = False
    startup_timeout_s: float = 300.0

    def __post_init__(self) -> None:
        if self.coordinator_count not in (None, *COORDINATOR_COUNTS):
            raise InvalidInputError(f"the coordinator count is {self.coordinator_count}; it must be 3, 5 or 7")
        if self.worker_count not in (None, PER_DEVICE) and not _is_in_range(self.worker_count, math.inf):
            raise InvalidInputError(f"the worker count is {self.worker_count!r}; it must be positive or {PER_DEVICE}")
        for name in ("shard_count", "relay_count", "gateway_count", "compiler_process_count", "sampler_process_count"):
            count = getattr(self, name)
            if count is not None and not _is_in_range(count, MAX_ROLE_COUNT):
                raise InvalidInputError(f"{name} is {count!r}; it must be between 1 and {MAX_ROLE_COUNT}")
        if self.spare_count not in (None, 0) and not _is_in_range(self.spare_count, MAX_ROLE_COUNT):
            raise InvalidInputError(f"spare_count is {self.spare_count!r}; it must be between 0 and {MAX_ROLE_COUNT}")
        if self.testbed is not None:
            validate_testbed(self.testbed)
        self.resolve_settings(Settings())

    def resolve_spare_count(self, default: int) -> int:
        return default if self.spare_count is None else self.spare_count

    def resolve_regional_schedulers(self, default: bool) -> bool:
        return default if self.has_regional_schedulers is None else self.has_regional_schedulers

    def resolve_settings(self, base: Settings) -> Settings:
        if not isinstance(self.settings, Settings | None):
            raise InvalidInputError(f"settings must be a qlease.Settings, not {type(self.settings).__name__}")
        settings = apply_setting_overrides(self.settings or base, self.setting_overrides, base)
        if settings.placement != Settings().placement:
            from qlease.scheduler.placement.planner import load_policy

            load_policy(settings.placement)
        return settings


def apply_setting_overrides(
    settings: Settings, overrides: Mapping[str, object], checked: Settings | None = None
) -> Settings:
    """Return `settings` with `overrides`, which may be text. A result that equals `checked` needs no consistency."""
    result = convert_document(msgspec.structs.asdict(settings) | dict(overrides), Settings, "settings", strict=False)
    # Text such as "inf" has become a number only now.
    convert_document(msgspec.structs.asdict(result), Settings, "settings")
    if result != checked:
        check_consistency(result)
    return result


def build_default_settings(spec: TestbedSpec) -> Settings:
    """Return the default settings, with the program limits scaled up for a testbed larger than `reference`."""
    defaults, scale = Settings(), max(1, spec.processor_count / TestbedSpec().processor_count)
    return Settings(
        max_running_programs=round(defaults.max_running_programs * scale),
        max_queued_programs=round(defaults.max_queued_programs * scale),
    )


def parse_setting_overrides(assignments: Iterable[str]) -> dict[str, str]:
    """Return the keys and values of `key=value` strings."""
    overrides = {}
    for assignment in assignments:
        key, separator, value = assignment.partition("=")
        if not separator:
            raise InvalidInputError(f"setting {assignment!r} must have the form key=value")
        overrides[key.strip().replace("-", "_")] = value.strip()
    return overrides


def count_usable_cores() -> int:
    """Return the cores that this process may use, given its affinity and its container's CPU quota."""
    core_count = len(os.sched_getaffinity(0))
    with contextlib.suppress(OSError, ValueError):
        quota, period = Path("/sys/fs/cgroup/cpu.max").read_text().split()
        core_count = min(core_count, math.ceil(int(quota) / int(period)))
    return core_count


def build_local_config(options: ClusterOptions, core_count: int) -> ClusterConfig:
    """Return a new cluster's configuration, without addresses or credentials."""
    spec = options.testbed or TestbedSpec()
    if options.is_embedded:
        core_count = min(core_count, 11)
    executor_count = min(core_count // CORES_PER_EXECUTOR, spec.processor_count // PROCESSORS_PER_EXECUTOR)
    worker_count = options.worker_count or 1 + executor_count * (not options.is_embedded)
    settings = options.resolve_settings(build_default_settings(spec))
    shard_count = 1 if options.is_embedded else max(1, min(core_count // 4, len(spec.links) // 36))
    layout = Layout(
        spec,
        *assign_workers(spec, worker_count),
        coordinator_count=options.coordinator_count or (3 if options.is_embedded else 5),
        shard_count=options.shard_count or shard_count,
        gateway_count=options.gateway_count or 1,
        relay_count=options.relay_count or 1,
        settings=settings,
        protocol_version=MAX_PROTOCOL_VERSION,
        has_regional_schedulers=options.resolve_regional_schedulers(False),
        # A supervisor restarts a worker sooner than a spare could adopt it.
        spare_count=options.resolve_spare_count(int(options.restart is False)),
    )
    return ClusterConfig(
        is_local=True,
        use_tls=bool(options.use_tls),
        admin_token_hash=b"",
        # One user gets all but one of the compilers of a gateway.
        compiler_process_count=options.compiler_process_count or (3 if core_count >= 4 else 1),
        sampler_process_count=options.sampler_process_count or (1 if options.is_embedded or core_count < 8 else 2),
        layout=layout,
        addresses={},
    )


def update_local_config(stored: ClusterConfig, options: ClusterOptions) -> ClusterConfig:
    """Return `stored` with the options that may change. An option that contradicts stored data is an error."""
    layout = stored.layout
    if not stored.is_local:
        raise InvalidInputError("the data directory belongs to a multi-host deployment; start it with `qlease node`")
    if options.testbed is not None:
        for key, value in msgspec.structs.asdict(options.testbed).items():
            _check_unchanged(f"testbed key {key}", getattr(layout.public_testbed, key), value)
    _check_unchanged("coordinator count", layout.coordinator_count, options.coordinator_count)
    _check_unchanged("shard count", layout.shard_count, options.shard_count)
    if options.worker_count is not None:
        processor_workers, link_workers = assign_workers(layout.testbed, options.worker_count)
        _check_unchanged("worker count", layout.worker_count, 1 + max(processor_workers + link_workers))
    settings = options.resolve_settings(layout.settings)
    for key, value in msgspec.structs.asdict(settings).items():
        if key not in MUTABLE_SETTINGS:
            _check_unchanged(f"setting {key}", getattr(layout.settings, key), value)
    return msgspec.structs.replace(
        stored,
        use_tls=stored.use_tls if options.use_tls is None else options.use_tls,
        compiler_process_count=options.compiler_process_count or stored.compiler_process_count,
        sampler_process_count=options.sampler_process_count or stored.sampler_process_count,
        layout=msgspec.structs.replace(
            layout,
            gateway_count=options.gateway_count or layout.gateway_count,
            relay_count=options.relay_count or layout.relay_count,
            has_regional_schedulers=options.resolve_regional_schedulers(layout.has_regional_schedulers),
            settings=settings,
            spare_count=options.resolve_spare_count(layout.spare_count or int(options.restart is False)),
        ),
    )


def assign_workers(spec: TestbedSpec, worker_count: int | str) -> tuple[tuple[int, ...], tuple[int, ...]]:
    """Return each processor's and each link's worker for a count or for `per-device`."""
    return assign_devices(Testbed(spec), worker_count if isinstance(worker_count, int) else None)


def _is_in_range(count: object, maximum: float) -> bool:
    return isinstance(count, int) and 1 <= count <= maximum


def _check_unchanged(description: str, stored: object, requested: object) -> None:
    if requested is not None and requested != stored:
        raise InvalidInputError(
            f"the existing cluster's {description} is {stored!s:.60}, not {requested!s:.60}; "
            "omit the option, and see `cluster resize`, `cluster set` and `testbed update`, or use a new data directory"
        )
