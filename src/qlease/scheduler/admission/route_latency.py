"""Tells whether the real network is too slow for the workers to compute a program's steps far enough ahead."""

from functools import lru_cache

import numpy as np
from msgspec.structs import replace

from qlease.ledger.finality import compute_max_lookahead_ns, compute_max_round_trip_ns
from qlease.model.program import Placement
from qlease.model.settings import Settings
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND
from qlease.protocol.pacing import MIN_BUFFER_NS, compute_path_ns
from qlease.scheduler.admission.conditions import build_refusal
from qlease.scheduler.performance.route_model import RouteModel

RETRY_AFTER_S = 10.0


def check_route_latency(model: RouteModel, placement: Placement) -> None:
    """The refusal is temporary, because the latency may be."""
    if detail := describe_route_latency(model, placement):
        raise build_refusal("link", detail, RETRY_AFTER_S)


def describe_route_latency(model: RouteModel, placement: Placement) -> str | None:
    """Return the latency of `placement` and a `time_scale` that covers it, unless the present one does."""
    processors, testbed = sorted(placement.collect_processors()), model.testbed
    lead_ns, relay_ns = _compute_lead_ns(model, processors), int(model.round_trips.relays_ns[processors].max())
    while not _is_latency_covered(testbed, model.settings, lead_ns, relay_ns):
        testbed = Testbed(replace(testbed.spec, time_scale=2 * testbed.spec.time_scale))
    if testbed is model.testbed:
        return None
    return (
        f"the real round trips between the program's workers and relays add up to {lead_ns / MILLISECOND:.0f} ms, "
        f"which is too slow for its leases and reports; a time_scale of {testbed.spec.time_scale:g} allows for them"
    )


def _is_latency_covered(testbed: Testbed, settings: Settings, lead_ns: int, relay_ns: int) -> bool:
    """A worker's round trip to its relays, `relay_ns`, stands for the one to its shard, which delays its reports."""
    max_lookahead_ns, max_round_trip_ns = _compute_limits_ns(testbed, settings)
    return lead_ns + MIN_BUFFER_NS <= max_lookahead_ns and relay_ns <= max_round_trip_ns


def _compute_lead_ns(model: RouteModel, processors: list[int]) -> int:
    """The backbone stores its heralds and announces them before a region computes for its slowest executor."""
    if model.region_count == 1 or len(regions := {model.processor_regions[index] for index in processors}) == 1:
        return compute_path_ns(*model.round_trips.values_ns[:2, processors].max(axis=1).tolist())
    values_ns = model.round_trips.values_ns[:, np.isin(model.processor_regions, list(regions))]
    controller_ns, relay_ns, backbone_ns = values_ns.max(axis=1).tolist()
    return int(relay_ns + backbone_ns + compute_path_ns(controller_ns, relay_ns) + MIN_BUFFER_NS)


@lru_cache(16)
def _compute_limits_ns(testbed: Testbed, settings: Settings) -> tuple[int, int]:
    return compute_max_lookahead_ns(testbed, settings), compute_max_round_trip_ns(testbed, settings)
