"""The layout and the testbed of each version in a shard's `LayoutHistory`."""

from typing import NamedTuple

from qlease.model.testbed import Testbed
from qlease.protocol.layout import Layout
from qlease.protocol.layout_history import LayoutHistory


class VersionView(NamedTuple):
    layout: Layout
    testbed: Testbed


class ShardLayouts:
    """`local` is the node's layout. Once `history` has adopted one, it gives only the values that no command reads."""

    def __init__(self, history: LayoutHistory, local: Layout) -> None:
        self.history = history
        self.local = local
        self._views: dict[int, VersionView] = {}

    @property
    def has_controller(self) -> bool:
        """False in logs of releases up to 0.6.0, whose runs were leased to `link_workers`."""
        return self.history.fixed is not None

    def get_view(self, version: int) -> VersionView:
        if version not in self._views:
            layout = self.history.build_layout(version, self.local)
            self._views[version] = VersionView(layout, Testbed(layout.testbed))
        return self._views[version]

    def get_device_view(self) -> VersionView:
        return self.get_view(self.history.device_version)

    def remove_outdated_views(self) -> bool:
        """Return whether a view differed from `history`, as one of a wrong `local` does."""
        is_outdated = any(
            version > self.history.last_version or view.layout != self.history.build_layout(version, self.local)
            for version, view in self._views.items()
        )
        if is_outdated:
            self._views.clear()
        return is_outdated
