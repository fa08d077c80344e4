"""Keeps a gateway's cluster map as fresh as its credentials, even if the catalog's leader cannot send it the map."""

from qlease.gateway.backend import Backend
from qlease.model.errors import UnavailableError
from qlease.protocol.catalog_api import GetMap
from qlease.protocol.cluster_map import decode_map
from qlease.runtime.map_follower import MapFollower


class MapRefresher:
    """A request reaches the leader through any replica, and also from a gateway that the map has removed."""

    def __init__(self, backend: Backend, maps: MapFollower) -> None:
        self._backend = backend
        self._maps = maps
        # A leader of release 0.7.0 returns the whole map each time.
        self._last_response = b""

    async def refresh_map(self) -> None:
        """Take the catalog's map. Raise `UnavailableError` while the gateway has one of an abandoned history."""
        maps = self._maps
        encoded_map = await self._backend.call_catalog(GetMap(known_identity=maps.current.identity), bytes)
        if encoded_map and encoded_map != self._last_response:
            maps.offer_map(cluster_map := decode_map(encoded_map), is_authoritative=True)
            if cluster_map.identity == maps.current.identity:
                self._last_response = encoded_map
        if encoded_map in (b"", self._last_response):
            maps.confirm_map()
        if not maps.request_confirmation():
            raise UnavailableError("this gateway has the cluster map of an abandoned history")
