import asyncio

import aiohttp
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from qlease.benchmark.gateways import GatewayGroup
from qlease.benchmark.load import obtain_tokens


def test_user_whose_creation_lost_its_response_gets_a_new_token():
    names = set()

    async def create_user(request):
        name = (await request.json())["name"]
        if name in names:
            return web.json_response({"error": {"code": "conflict", "message": "it already exists"}}, status=409)
        names.add(name)
        request.transport.close()
        return web.Response()

    async def replace_token(request):
        return web.json_response({"token": "replaced"})

    async def run_client():
        application = web.Application()
        application.add_routes([web.post("/v1/users", create_user), web.post("/v1/users/load/token", replace_token)])
        async with Server(application) as server, aiohttp.ClientSession() as session:
            gateways = GatewayGroup(session, [str(server.make_url("")).rstrip("/")])
            return await obtain_tokens(gateways, "admin", {"user": "load"})

    assert asyncio.run(run_client()) == {"user": "replaced"}
