"""The security headers of every response, and the cross-origin access that lets the dashboard fail over."""

import zlib
from collections.abc import Collection

from aiohttp import hdrs, web

from qlease.model.program import GATEWAYS_HEADER

# A token is never sent implicitly, as a cookie is, so another origin can read only what its own token allows. The
# dashboard's origin cannot be listed, because a gateway does not know every name under which its host is reached.
_READ_ACCESS = {hdrs.ACCESS_CONTROL_ALLOW_ORIGIN: "*"}
_PREFLIGHT_HEADERS = _READ_ACCESS | {
    hdrs.ACCESS_CONTROL_ALLOW_METHODS: hdrs.METH_GET,
    hdrs.ACCESS_CONTROL_ALLOW_HEADERS: hdrs.AUTHORIZATION,
    hdrs.ACCESS_CONTROL_MAX_AGE: "600",
}
_POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)


class ResponseHeaders:
    """`gateway_urls` are the only other origins to which the dashboard may connect."""

    def __init__(self, gateway_urls: Collection[str]) -> None:
        # The policy has no syntax for an IPv6 address, so such a gateway is allowed by its scheme and port.
        sources = dict.fromkeys(
            f"{url.partition('[')[0]}*{url.partition(']')[2]}" if "[" in url else url for url in gateway_urls
        )
        # Only the page has this part, which grows with the cluster.
        self._page_policy = f"{_POLICY}; connect-src 'self' {' '.join(sources)}"
        self._headers = {
            "Content-Security-Policy": _POLICY,
            "X-Content-Type-Options": "nosniff",
            "Referrer-Policy": "no-referrer",
            "Cache-Control": "no-store",
            "Server": "qlease",
            GATEWAYS_HEADER: f"{zlib.crc32(' '.join(gateway_urls).encode()):08x}",
        }

    async def add_headers(self, request: web.Request, response: web.StreamResponse) -> None:
        response.headers.update(self._headers)
        if response.content_type == "text/html":
            response.headers["Content-Security-Policy"] = self._page_policy
        if request.method == hdrs.METH_GET and hdrs.ORIGIN in request.headers:
            response.headers.update(_READ_ACCESS)


def answer_preflight(request: web.Request) -> web.Response | None:
    """Return the response if `request` is a browser's question whether it may send a GET with a token."""
    if request.method == hdrs.METH_OPTIONS and request.headers.get(hdrs.ACCESS_CONTROL_REQUEST_METHOD) == hdrs.METH_GET:
        return web.Response(status=204, headers=_PREFLIGHT_HEADERS)
    return None
