"""The state of a cluster, besides its testbed, on which a compiled program depends."""

from typing import Any

import msgspec
from msgspec.structs import asdict

from qlease.model.settings import Settings
from qlease.protocol.catalog_api import ExcludedDevices
from qlease.protocol.layout import Layout
from qlease.protocol.versions import MAX_PROTOCOL_VERSION


class CompileContext(msgspec.Struct, frozen=True, array_like=True):
    """`processor_regions` is as in `Layout`. By default there is one region, and every device is in service.

    `numbered_links` has the links of `Layout.testbed`, if an update has made them differ from the declared ones.
    `original_settings` are those of the cluster file, if `cluster set` has changed any.
    """

    settings: Settings = Settings()
    processor_regions: tuple[int, ...] = ()
    protocol_version: int = MAX_PROTOCOL_VERSION
    excluded_devices: ExcludedDevices = ExcludedDevices()
    numbered_links: tuple[tuple[int, int], ...] | None = None
    original_settings: Settings | None = None

    def list_changed_settings(self) -> dict[str, Any]:
        if self.original_settings is None:
            return {}
        values = asdict(self.settings).items()
        return {key: value for key, value in values if value != getattr(self.original_settings, key)}


DEFAULT_CONTEXT = CompileContext()


def build_compile_context(layout: Layout, excluded_devices: ExcludedDevices | None = None) -> CompileContext:
    regions = layout.processor_regions if layout.region_count > 1 else ()
    links, original_settings = layout.testbed.links, (layout.origin or layout).settings
    return CompileContext(
        layout.settings,
        regions,
        layout.protocol_version,
        excluded_devices or ExcludedDevices(),
        None if links == layout.public_testbed.links else links,
        None if original_settings == layout.settings else original_settings,
    )
