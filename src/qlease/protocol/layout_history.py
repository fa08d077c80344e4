"""The part of the layout on which stored data depends, as the catalog and every shard replicate it.

Version 1 of the testbed is that of the cluster file. A group's first leader commits it, together with the other fixed
values. The catalog commits later versions, and sends them to the shards. See journal/testbed-versions.md.
"""

import hashlib
from typing import Any, Final

import msgspec
from msgspec.structs import asdict, replace

from qlease.model.errors import InvalidInputError, NotFoundError
from qlease.model.testbed import Testbed, TestbedSpec
from qlease.model.testbed_updates import combine_versions
from qlease.protocol.layout import Layout
from qlease.protocol.versions import check_protocol_version

# Replicas replay their logs with the other settings, or the audit and saved records interpret results with them.
MUTABLE_SETTINGS: Final = frozenset(
    (
        "trace",
        "lookahead_ms",
        "worker_tick_us",
        "relay_copy_count",
        "lease_duration_ms",
        "worker_timeout_ms",
        "election_timeout_ms",
        "repair_after_s",
        "claim_protocol",
        "calendar_slack",
        "placement",
        "max_running_programs",
        "adaptive_running_limit",
        "max_queued_programs",
        "max_late_share",
        "max_backlog_s",
        "unavailable_timeout_s",
        "min_free_disk_mib",
    )
)
_MAX_VALUE_LENGTH: Final = 60


class TestbedVersion(msgspec.Struct, frozen=True):
    """A testbed, and the workers of its devices as in `Layout`. Versions count from 1, and never change."""

    __test__ = False

    version: int
    testbed: TestbedSpec
    processor_workers: tuple[int, ...]
    link_workers: tuple[int, ...]
    declared: TestbedSpec | None = None
    device_version: int = 1


class FixedLayout(msgspec.Struct, frozen=True):
    """The values of a cluster file that must never change. `settings` has those of the release that stored it."""

    first_version: TestbedVersion
    coordinator_count: int
    shard_count: int
    settings: dict[str, Any]

    def list_values(self) -> dict[str, Any]:
        """Return each value by its key in the cluster file's `layout`."""
        first = self.first_version
        return {
            **{f"testbed.{key}": value for key, value in asdict(first.testbed).items()},
            "processor_workers": first.processor_workers,
            "link_workers": first.link_workers,
            "coordinator_count": self.coordinator_count,
            "shard_count": self.shard_count,
            **{f"settings.{key}": value for key, value in self.settings.items()},
        }


class AdoptLayout(msgspec.Struct, frozen=True, tag=True):
    """A command of the catalog and the shards. Only a group's first one has an effect."""

    fixed: FixedLayout


class AddTestbed(msgspec.Struct, frozen=True, tag=True):
    """A command of the catalog and the shards, and a request to a shard -> None. Only the next version is added."""

    testbed: TestbedVersion


class ShardMap(msgspec.Struct, frozen=True, tag=True):
    """A shard's command, with the values of the cluster map on which its other commands depend. See `Layout`.

    A higher `shard_count` seals the IDs that move: from then on, the shard creates none of them.
    """

    shard_count: int
    former_shard_counts: tuple[int, ...]
    processor_workers: tuple[int, ...]
    link_workers: tuple[int, ...]
    generation: int
    device_version: int
    first_run: int
    protocol_version: int
    credential_version: int

    def is_later(self, other: "ShardMap") -> bool:
        """Return whether this is of a later cluster map than `other`. None of the compared values ever falls."""
        keys = [(item.generation, item.protocol_version, item.credential_version) for item in (self, other)]
        return keys[0] > keys[1]

    def apply_to_layout(self, layout: Layout) -> Layout:
        return replace(layout, **{key: getattr(self, key) for key in _SHARD_LAYOUT_KEYS})


_SHARD_LAYOUT_KEYS: Final = tuple(key for key in ShardMap.__struct_fields__ if key in Layout.__struct_fields__)


def extract_shard_map(layout: Layout, credential_version: int = 0) -> ShardMap:
    return ShardMap(**{key: getattr(layout, key) for key in _SHARD_LAYOUT_KEYS}, credential_version=credential_version)


class LayoutHistory(msgspec.Struct):
    """`fixed` is None in a new group, and in the data of releases up to 0.6.0. `later_versions` begins with 2.

    `shard_map` is None until a shard has committed one.
    """

    fixed: FixedLayout | None = None
    later_versions: list[TestbedVersion] = []
    shard_map: ShardMap | None = None

    @property
    def last_version(self) -> int:
        return 1 + len(self.later_versions)

    @property
    def device_version(self) -> int:
        """That of `shard_map`, as far as the group has the versions."""
        return min(self.shard_map.device_version, self.last_version) if self.shard_map else 1

    def can_run(self, version: int) -> bool:
        """Return whether the group has `version`, and uses its devices or later ones whose pairs live no longer."""
        if version == self.device_version or self.fixed is None:
            return version == self.device_version
        versions = [self.fixed.first_version, *self.later_versions]
        return (
            version <= self.last_version
            and versions[version - 1].device_version <= self.device_version
            and (
                version > self.device_version
                or versions[version - 1].testbed.pair_lifetime_ms
                >= versions[self.device_version - 1].testbed.pair_lifetime_ms
            )
        )

    def apply_command(self, command: AdoptLayout | AddTestbed | ShardMap) -> InvalidInputError | None:
        if isinstance(command, AdoptLayout):
            self.fixed = self.fixed or command.fixed
        elif isinstance(command, ShardMap):
            check_protocol_version(command.protocol_version)
            if self.shard_map is None or command.is_later(self.shard_map):
                self.shard_map = command
        elif self.fixed is not None and command.testbed.version == self.last_version + 1:
            # Every timeout of a cluster is a multiple of `time_scale`.
            if command.testbed.testbed.time_scale != self.fixed.first_version.testbed.time_scale:
                return InvalidInputError("every version of a testbed must have the time_scale of version 1")
            self.later_versions.append(command.testbed)
        return None

    def get_testbed(self, version: int, local: Layout) -> TestbedVersion:
        """Until the group has adopted a layout, version 1 is that of `local`."""
        if not 1 <= version <= self.last_version:
            raise NotFoundError(f"testbed version {version} does not exist; the last version is {self.last_version}")
        return self.later_versions[version - 2] if version > 1 else (self.fixed or fix_layout(local)).first_version

    def find_first_link_fidelities(self, testbed: Testbed) -> dict[int, float]:
        """Return, by link of `testbed` that an update has added and a later one changed, its first fidelity.

        The programs of the versions before that link's have this one; see `combine_versions`.
        """
        fidelities: dict[int, float] = {}
        link_count = len(self.fixed.first_version.testbed.links) if self.fixed else 0
        for version in self.later_versions:
            if len(version.testbed.links) > link_count:
                for index, (first, present) in enumerate(
                    zip(Testbed(version.testbed).links, testbed.links, strict=False)
                ):
                    if index >= link_count and first.initial_fidelity != present.initial_fidelity:
                        fidelities[index] = first.initial_fidelity
                link_count = len(version.testbed.links)
        return fidelities

    def build_layout(self, version: int, local: Layout) -> Layout:
        """Return `local` with the stored values, and the testbed with which a program of `version` runs now."""
        stored, fixed = self.get_testbed(version, local), self.fixed or fix_layout(local)
        # A setting that has become mutable may still be among the stored ones.
        settings = {
            key: fixed.settings.get(key, value)
            for key, value in asdict(local.settings).items()
            if key not in MUTABLE_SETTINGS
        }
        later_specs = [item.testbed for item in self.later_versions[version - 1 : self.device_version - 1]]
        testbed = combine_versions([stored.testbed, *later_specs])
        shard_map = self.shard_map or replace(extract_shard_map(local.origin or local), shard_count=fixed.shard_count)
        if self.shard_map is None or self.device_version < shard_map.device_version:
            devices = self.get_testbed(self.device_version, local)
            shard_map = replace(
                shard_map, processor_workers=devices.processor_workers, link_workers=devices.link_workers
            )
        return shard_map.apply_to_layout(replace(local, testbed=testbed, settings=replace(local.settings, **settings)))


class LayoutGuard:
    """Stops a replica whose cluster file contradicts its group's state, before it serves with that file."""

    def __init__(self, local: Layout) -> None:
        self._local = local
        self._checked: FixedLayout | None = None

    def check_history(self, history: LayoutHistory) -> None:
        if history.fixed is not None and history.fixed is not self._checked:
            check_layout(self._local, history.fixed, "this host's cluster.json")
            self._checked = history.fixed


def fix_layout(layout: Layout) -> FixedLayout:
    layout = layout.origin or layout
    return FixedLayout(
        TestbedVersion(1, layout.testbed, layout.processor_workers, layout.link_workers),
        layout.coordinator_count,
        layout.shard_count,
        {key: value for key, value in asdict(layout.settings).items() if key not in MUTABLE_SETTINGS},
    )


def check_layout(layout: Layout, fixed: FixedLayout, location: str) -> None:
    """Raise `InvalidInputError` if `layout`, which is from the file `location`, differs from `fixed`."""
    expected_values = fixed.list_values()
    differences = [
        f"layout.{key} is {_format_value(value)}, not {_format_value(expected_values[key])}"
        for key, value in fix_layout(layout).list_values().items()
        if expected_values.get(key, value) != value
    ]
    if differences:
        raise InvalidInputError(
            f"{location} was edited: {'; '.join(differences)}. Stored results depend on these values. Undo the edit, "
            "or copy the file from the plan or a backup; other values need a new cluster"
        )


def compute_fingerprints(layout: Layout) -> dict[str, int]:
    """Return a 32-bit digest of each fixed value of `layout`, which was read from a cluster file."""
    return {
        key: int.from_bytes(hashlib.blake2b(msgspec.json.encode(value), digest_size=4).digest())
        for key, value in fix_layout(layout).list_values().items()
    }


def _format_value(value: object) -> str:
    text = msgspec.json.encode(value).decode()
    return text if len(text) <= _MAX_VALUE_LENGTH else f"{text[:_MAX_VALUE_LENGTH]}..."
