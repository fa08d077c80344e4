"""The state of one pair entry, whether or not a device has reported its herald."""

from aiohttp import web

from qlease.gateway.context import Call, Route
from qlease.gateway.middleware.responses import build_json_response
from qlease.ledger.stored.pages import PairPage
from qlease.ledger.stored.pair_lookup import describe_unlisted_pair, find_pair
from qlease.protocol.ledger_api import ReadPairs


async def get_pair(call: Call) -> web.StreamResponse:
    """Return the state of a reserved pair ID, even if its herald was never reported."""
    program_id, pair_id, start = call.get_program_id(), call.request.match_info["pair_id"], 0
    while True:
        request = ReadPairs(program_id, call.owner_filter, start)
        page = await call.program_backend.call_shard(program_id, request, PairPage)
        if (pair := find_pair(page, pair_id)) is not None:
            return build_json_response(pair)
        if page.is_last:
            return build_json_response(describe_unlisted_pair(page, pair_id))
        start = page.next_start


ROUTES: list[Route] = [("GET", "/v1/programs/{program_id}/pairs/{pair_id}", get_pair)]
