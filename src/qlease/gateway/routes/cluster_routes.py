"""Handlers that report on the cluster and administer it."""

import asyncio
import functools
import importlib.metadata
import time
from types import NoneType
from typing import Annotated, TypeVar

import msgspec
from aiohttp import web
from msgspec import Meta
from prometheus_client import CONTENT_TYPE_LATEST

from qlease.gateway.aggregators import ReadSummary
from qlease.gateway.context import Call, Route
from qlease.gateway.middleware.bodies import decode_query
from qlease.gateway.middleware.request_ids import choose_secret_key, derive_request_id
from qlease.gateway.middleware.responses import build_json_response, join_json_objects
from qlease.gateway.monitoring.health import MAX_STATUS_AGE_S, SharedFetch
from qlease.gateway.monitoring.steps import METRICS_WINDOW_S
from qlease.gateway.monitoring.summary import Summary, build_devices_response
from qlease.model.errors import InvalidInputError, UnavailableError
from qlease.model.testbed import TestbedSpec
from qlease.protocol.catalog_api import GetRetention, GetTestbed, Retention, SetDrained, SetRetentionPeriod
from qlease.protocol.layout_history import TestbedVersion
from qlease.runtime.step_meter import MAX_WINDOW_S

# A scrape reports `qlease_catalog_up 0` after this time, well before Prometheus's default timeout of 10 s.
SCRAPE_TIMEOUT_S = 2.0
RETENTION_POLL_INTERVAL_S = 0.1

T = TypeVar("T")
ProcessorIndex = Annotated[int, Meta(ge=0, le=10**9)]


class ClusterQuery(msgspec.Struct, frozen=True):
    replicas: bool = True


class ConfigurationQuery(msgspec.Struct, frozen=True):
    testbed_version: Annotated[int, Meta(ge=1, le=10**9)] | None = None


class StepsQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    window_s: Annotated[float, Meta(gt=0, le=MAX_WINDOW_S)] = METRICS_WINDOW_S


class DrainRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    drained: bool
    processor: ProcessorIndex | None = None
    link: tuple[ProcessorIndex, ProcessorIndex] | None = None


class RetentionRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    retention_s: Annotated[float, Meta(gt=0, le=4e9)] | None


async def get_cluster(call: Call) -> web.Response:
    """Return goodput, load, shards, devices, refusals and `urls`, and with `replicas` every coordinator process."""
    request = ReadSummary(call.owner_filter, decode_query(call.request.query, ClusterQuery).replicas)
    async with call.hold_slot("summary"):
        summary = await call.gateway.aggregators.read(request, Summary)
    fields = join_json_objects(summary.fields, call.gateway.encode_own_fields())
    return build_devices_response(call.request, summary.devices, fields)


async def get_configuration(call: Call) -> web.Response:
    """Return the release's `version`, the `testbed`, the `settings`, and the cluster's `original_settings`."""
    testbed = await _fetch_testbed(call, decode_query(call.request.query, ConfigurationQuery).testbed_version)
    layout = call.gateway.backend.layout
    settings = {"settings": layout.settings, "original_settings": (layout.origin or layout).settings}
    return build_json_response({"version": _read_version(), "testbed": testbed, **settings})


async def _fetch_testbed(call: Call, version: int | None) -> TestbedSpec:
    """Saving a program of the present version needs no catalog."""
    if version in (None, (layout := call.gateway.backend.layout).testbed_version):
        return layout.public_testbed
    async with call.hold_slot():
        stored = await call.gateway.backend.call_catalog(GetTestbed(version), TestbedVersion)
    return stored.declared or stored.testbed


@functools.cache
def _read_version() -> str:
    return importlib.metadata.version("qlease")


async def get_metrics(call: Call) -> web.Response:
    """Return Prometheus metrics. Only `qlease_gateway_*` and `process_*` differ between gateways."""
    health = call.gateway.health
    status, replicas, services, steps = await asyncio.gather(
        _find_value(health.cluster_status),
        health.replicas.get_value(),
        call.gateway.nodes.services.get_value(),
        _find_value(call.gateway.steps.recent_steps),
    )
    await call.gateway.turns.wait_for_turn(call.user)
    body = call.gateway.metrics.format_metrics(status, replicas, services, steps or {})
    return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})


async def get_steps(call: Call) -> web.Response:
    """Return each role's longest event loop step. Needs an admin."""
    call.require_admin()
    window_s = decode_query(call.request.query, StepsQuery).window_s
    return build_json_response(await call.gateway.steps.fetch_steps(window_s))


async def _find_value(fetch: SharedFetch[T]) -> T | None:
    try:
        return await asyncio.wait_for(fetch.get_value(), SCRAPE_TIMEOUT_S)
    except (TimeoutError, UnavailableError):
        return None


async def set_drained(call: Call) -> web.Response:
    """Take a processor or a link out of service, or return it. Needs an admin."""
    call.require_admin()
    body = await call.read_json(DrainRequest)
    if (body.processor is None) == (body.link is None):
        raise InvalidInputError("the request body needs exactly one of `processor` and `link`")
    request_id = derive_request_id(call.request, choose_secret_key(call.request), body)
    request = SetDrained(body.drained, body.processor, body.link, None, call.identity.token_hash, request_id=request_id)
    await call.gateway.backend.call_catalog(request, NoneType)
    call.gateway.health.cluster_status.invalidate()
    # From then on, every gateway chooses default executions for the new routes, and no scheduler uses the old ones.
    await call.gateway.wait_for_cached_copies()
    return build_json_response(body)


async def set_retention(call: Call) -> web.Response:
    """Set how long after its submission a finished program is deleted, or null for never. Needs an admin.

    The response is 503 until every shard has the period.
    """
    call.require_admin()
    body = await call.read_json(RetentionRequest)
    backend, request_id = call.gateway.backend, derive_request_id(call.request, choose_secret_key(call.request), body)
    request = SetRetentionPeriod(body.retention_s, None, call.identity.token_hash, request_id=request_id)
    await backend.call_catalog(request, NoneType)
    deadline = time.monotonic() + call.gateway.limits.backend_timeout_s
    version = (retention := await backend.call_catalog(GetRetention(), Retention)).version
    while retention.confirmed_version < version:
        if time.monotonic() >= deadline:
            raise UnavailableError("the retention period is stored, but a shard keeps its earlier one until it answers")
        await asyncio.sleep(RETENTION_POLL_INTERVAL_S)
        retention = await backend.call_catalog(GetRetention(), Retention)
    # No gateway reports an earlier status after the response.
    await asyncio.sleep(MAX_STATUS_AGE_S)
    return build_json_response(body)


async def get_retention(call: Call) -> web.Response:
    """Return `retention_s`, the shortest period that a shard may apply, and `requested_retention_s`, the last set."""
    async with call.hold_slot():
        retention = await call.gateway.backend.call_catalog(GetRetention(), Retention)
    return build_json_response({"retention_s": retention.shortest_s, "requested_retention_s": retention.period_s})


ROUTES: list[Route] = [
    ("GET", "/v1/cluster", get_cluster),
    ("GET", "/v1/cluster/steps", get_steps),
    ("GET", "/v1/configuration", get_configuration),
    ("GET", "/metrics", get_metrics),
    ("POST", "/v1/drain", set_drained),
    ("GET", "/v1/retention", get_retention),
    ("PUT", "/v1/retention", set_retention),
]
