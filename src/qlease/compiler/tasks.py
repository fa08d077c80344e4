"""The target of a gateway's process pool."""

import msgspec

from qlease.compiler.payload import FORECAST_PREFIX, ForecastRequest
from qlease.compiler.pipeline import compile_payload


def run_task(payload: bytes) -> bytes:
    """`payload` comes from `encode_compile_request` or `encode_forecast_request`."""
    if not payload.startswith(FORECAST_PREFIX):
        return compile_payload(payload)
    # Numba takes a second to import, and 175 MiB.
    from qlease.compiler.forecasts import forecast_request

    request = msgspec.msgpack.decode(memoryview(payload)[len(FORECAST_PREFIX) :], type=ForecastRequest)
    return msgspec.msgpack.encode(forecast_request(request))
