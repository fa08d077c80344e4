"""The state of a cluster, besides its testbed, on which a compiled program depends."""

import msgspec

from qlease.model.settings import Settings
from qlease.protocol.catalog_api import ExcludedDevices
from qlease.protocol.layout import Layout
from qlease.protocol.versions import MAX_PROTOCOL_VERSION


class CompileContext(msgspec.Struct, frozen=True, array_like=True):
    """`processor_regions` is as in `Layout`. By default there is one region, and every device is in service."""

    settings: Settings = Settings()
    processor_regions: tuple[int, ...] = ()
    protocol_version: int = MAX_PROTOCOL_VERSION
    excluded_devices: ExcludedDevices = ExcludedDevices()


DEFAULT_CONTEXT = CompileContext()


def build_compile_context(layout: Layout, excluded_devices: ExcludedDevices | None = None) -> CompileContext:
    regions = layout.processor_regions if layout.region_count > 1 else ()
    return CompileContext(layout.settings, regions, layout.protocol_version, excluded_devices or ExcludedDevices())
