"""Which changes of its layout a running cluster accepts."""

from msgspec.structs import asdict, replace

from qlease.model.errors import InvalidInputError
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.model.testbed_updates import has_same_devices, keep_device_numbers
from qlease.protocol.assignment import assign_devices, can_lend_slots, choose_region_count
from qlease.protocol.layout import Layout
from qlease.protocol.layout_history import MUTABLE_SETTINGS
from qlease.protocol.versions import check_protocol_version


def derive_next_layout(current: Layout, desired: Layout) -> Layout:
    """Return `desired` with the history of `current`, or raise `InvalidInputError` with the reason against it."""
    _check_settings(current, desired)
    if desired.shard_count < current.shard_count:
        raise InvalidInputError(
            f"the cluster has {current.shard_count} shards and cannot shrink to {desired.shard_count}, because a "
            "stored program never leaves its shard"
        )
    if desired.protocol_version < current.protocol_version:
        raise InvalidInputError(f"protocol version {current.protocol_version} is active, and the logs depend on it")
    check_protocol_version(desired.protocol_version)
    keys = [
        (item.shard_count, item.processor_workers, item.link_workers, item.device_version)
        for item in (current, desired)
    ]
    layout = replace(
        desired,
        former_shard_counts=current.former_shard_counts
        + (current.shard_count,) * (desired.shard_count > current.shard_count),
        generation=current.generation + (keys[0] != keys[1]),
        first_run=current.first_run,
        origin=current.origin,
    )
    return current if layout == current else replace(layout, origin=current.origin or current)


def replace_testbed(layout: Layout, declared: TestbedSpec) -> Layout:
    """Return `layout` with `declared` as the next version of its testbed."""
    if declared.time_scale != layout.testbed.time_scale:
        raise InvalidInputError(f"time_scale stays {layout.testbed.time_scale:g}, because every timeout follows it")
    testbed, version = keep_device_numbers(layout.testbed, declared), layout.testbed_version + 1
    counts = (len(layout.processor_workers), len(layout.link_workers))
    old, new = Testbed(layout.testbed), Testbed(testbed)
    loses_regions = layout.regional_controllers and not can_lend_slots(new)
    gains_regions = not can_lend_slots(old) and choose_region_count(new, layout.worker_count) > 1
    if (testbed.processor_count, len(testbed.links)) != counts or loses_regions or gains_regions:
        processor_workers, link_workers = assign_devices(new, layout.worker_count)
        layout = replace(layout, processor_workers=processor_workers, link_workers=link_workers)
    return replace(
        layout,
        testbed=testbed,
        declared_testbed=None if testbed == declared else declared,
        testbed_version=version,
        device_version=layout.device_version if has_same_devices(layout.testbed, testbed) else version,
    )


def _check_settings(current: Layout, desired: Layout) -> None:
    for key, value in asdict(desired.settings).items():
        if value == (present_value := getattr(current.settings, key)):
            continue
        if key == "trace":
            raise InvalidInputError(
                "the setting trace cannot change while programs run, because the audit needs a program's whole trace; "
                "stop the cluster, and pass it to `cluster up --set`"
            )
        if key not in MUTABLE_SETTINGS:
            raise InvalidInputError(
                f"the setting {key} stays {present_value}, because stored results and logs are interpreted with it; "
                f"these can change: {', '.join(sorted(MUTABLE_SETTINGS - {'trace'}))}"
            )
