"""Handlers that need no token: liveness, readiness, node health and the dashboard's static files."""

from importlib import resources
from pathlib import PurePath

from aiohttp import web

from qlease.gateway.aggregators import ReadNodeHealth
from qlease.gateway.context import Gateway
from qlease.gateway.middleware.responses import build_json_response, join_json_objects
from qlease.model.errors import NotFoundError, UnavailableError

CONTENT_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}


class PublicRoutes:
    """The static files are read once, so no request path ever reaches the file system."""

    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway
        self._files = {
            file.name: (file.read_bytes(), CONTENT_TYPES[suffix])
            for file in (resources.files("qlease.gateway") / "static").iterdir()
            if (suffix := PurePath(file.name).suffix) in CONTENT_TYPES
        }

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/healthz", self.get_liveness),
            web.get("/readyz", self.get_readiness),
            web.get("/statusz", self.get_node_health),
            web.get("/", self.get_static_file),
            web.get("/static/{name}", self.get_static_file),
        ]

    async def get_liveness(self, request: web.Request) -> web.Response:
        """Return 200 while the gateway runs."""
        return build_json_response({"status": "ok", "gateway": self._gateway.options.node_name})

    async def get_readiness(self, request: web.Request) -> web.Response:
        """Return 200 if the gateway has its compilers, and a leader in the catalog and in one shard.

        `status` is `degraded` if `outages` or `low_disk` is not empty. Every gateway sees those, so failing for them
        would stop reads and deletions too.
        """
        gateway = self._gateway
        if not gateway.has_compilers:
            raise UnavailableError("the compiler processes are starting")
        groups = await gateway.health.list_leaderless_groups()
        if "catalog" in groups or len(groups) == len(gateway.backend.shard_replicas):
            outage = await gateway.health.describe_outage(next(iter(groups.values())))
            raise UnavailableError(f"no leader is reachable for {', '.join(groups)}{outage}")
        problems = await gateway.health.describe_problems(groups)
        status = "degraded" if any(problems.values()) else "ok"
        return build_json_response({"status": status, "gateway": gateway.options.node_name, **problems})

    async def get_node_health(self, request: web.Request) -> web.Response:
        """Return each process's state. No token is needed, because none can be checked during the catalog's outage."""
        health = await self._gateway.aggregators.read(ReadNodeHealth(), bytes)
        body = join_json_objects(self._gateway.encode_own_fields(), health)
        return web.Response(body=body, content_type="application/json")

    async def get_static_file(self, request: web.Request) -> web.Response:
        """Return a file of the dashboard."""
        name = request.match_info.get("name", "index.html")
        if name not in self._files:
            raise NotFoundError(f"static file {name!r} does not exist")
        body, content_type = self._files[name]
        return web.Response(body=body, content_type=content_type, charset="utf-8")
