"""Connects a node's copy of the cluster map to its address book and to its host's cache."""

import asyncio
import logging
from collections.abc import Callable
from typing import Final

from qlease.cluster.config import AddressBook, store_cached_map
from qlease.cluster.directory import ClusterDirectory
from qlease.protocol.cluster_map import ClusterMap
from qlease.runtime.map_follower import MapFollower

CHECK_INTERVAL_S: Final = 1.0
RETRY_INTERVAL_S: Final = 5.0

logger = logging.getLogger(__name__)


class MapCache:
    """Starts `maps` at `cached_map`. A slow or full disk delays only the supervisor, which reads the cache."""

    def __init__(
        self,
        maps: MapFollower,
        cached_map: ClusterMap,
        addresses: AddressBook,
        directory: ClusterDirectory,
        restart_node: Callable[[], None],
    ) -> None:
        self._maps = maps
        self._addresses = addresses
        self._directory = directory
        self._restart_node = restart_node
        self._received_map: ClusterMap | None = None
        self._has_work = asyncio.Event()
        maps.adopt_map(cached_map)
        if not cached_map.version:
            maps.current = cached_map
        maps.subscribe(self._handle_map)
        maps.restart_with_map = self._restart_with_map

    async def keep_file(self) -> None:
        """Write each received map, and write the present one again if the file is deleted or overwritten."""
        checked_identity = self._addresses.read_file_identity()
        while True:
            timer = asyncio.get_running_loop().call_later(CHECK_INTERVAL_S, self._has_work.set)
            await self._has_work.wait()
            timer.cancel()
            self._has_work.clear()
            try:
                if (cluster_map := self._received_map) is not None:
                    await asyncio.to_thread(store_cached_map, self._directory, cluster_map, "equal")
                    self._received_map = None if self._received_map is cluster_map else self._received_map
                elif self._maps.current.version and (item := self._addresses.read_file_identity()) != checked_identity:
                    await asyncio.to_thread(store_cached_map, self._directory, self._maps.current)
                    checked_identity = item
            except OSError as error:
                self._log_write_error(error)
                await asyncio.sleep(RETRY_INTERVAL_S)

    def _handle_map(self, cluster_map: ClusterMap) -> None:
        logger.info("received version %d of the cluster map", cluster_map.version)
        self._addresses.adopt_map(cluster_map)
        self._received_map = cluster_map
        self._has_work.set()

    def _restart_with_map(self, cluster_map: ClusterMap) -> None:
        """After a failed write, the catalog sends `cluster_map` again."""
        logger.warning("version %d of the cluster map replaces one of another history", cluster_map.version)
        try:
            store_cached_map(self._directory, cluster_map, "equal")
        except OSError as error:
            self._log_write_error(error)
        else:
            self._restart_node()

    def _log_write_error(self, error: OSError) -> None:
        logger.warning("cannot write %s: %s", self._directory.map_file, error.strerror)
