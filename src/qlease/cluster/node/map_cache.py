"""Connects a node's copy of the cluster map to its address book and to its host's cache."""

import asyncio
import logging

from qlease.cluster.config import AddressBook, store_cached_map
from qlease.cluster.directory import ClusterDirectory
from qlease.protocol.cluster_map import ClusterMap
from qlease.runtime.map_follower import MapFollower

RETRY_INTERVAL_S = 5.0

logger = logging.getLogger(__name__)


def attach_map_cache(
    maps: MapFollower, cached_map: ClusterMap, addresses: AddressBook, directory: ClusterDirectory
) -> None:
    """Start `maps` at `cached_map`. A slow or full disk delays only the supervisor, which reads the cache."""
    loop = asyncio.get_running_loop()

    def store_map() -> None:
        try:
            store_cached_map(directory, maps.current)
        except OSError as error:
            logger.warning("cannot write %s: %s", directory.map_file, error.strerror)
            loop.call_soon_threadsafe(loop.call_later, RETRY_INTERVAL_S, loop.run_in_executor, None, store_map)

    def handle_map(cluster_map: ClusterMap) -> None:
        logger.info("received version %d of the cluster map", cluster_map.version)
        addresses.adopt_map(cluster_map)
        loop.run_in_executor(None, store_map)

    maps.adopt_map(cached_map)
    if not cached_map.version:
        maps.current = cached_map
    maps.subscribe(handle_map)
