"""The target of a gateway's process pool."""

import msgspec

# Most programs need this module and its SciPy. The fork server imports them once, and no child during its first job.
import qlease.compiler.idle_planner  # noqa: F401
from qlease.compiler.payload import FORECAST_PREFIX, ForecastRequest
from qlease.compiler.pipeline import compile_payload


def run_task(payload: bytes) -> bytes:
    """`payload` comes from `encode_compile_request` or `encode_forecast_request`, or is only the latter's prefix.

    That compiles the kernel into the cache, which takes up to a minute on a host without one.
    """
    if not payload.startswith(FORECAST_PREFIX):
        return compile_payload(payload)
    # Numba takes a second to import, and 175 MiB.
    from qlease.compiler.forecasts import forecast_request
    from qlease.devices.kernel.compilation import compile_kernels

    if payload == FORECAST_PREFIX:
        compile_kernels()
        return b""
    request = msgspec.msgpack.decode(memoryview(payload)[len(FORECAST_PREFIX) :], type=ForecastRequest)
    return msgspec.msgpack.encode(forecast_request(request))
