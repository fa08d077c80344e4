"""Converts a testbed and the policies of a cluster to the records of a kernel."""

import math
from collections.abc import Sequence
from typing import Final

import numpy as np

from qlease.devices.kernel import tables as records
from qlease.devices.kernel.events import WHEEL_LENGTH
from qlease.devices.kernel.tables import NEVER_NS, Records, Tables
from qlease.model.settings import Settings
from qlease.model.slots import compute_backlog_limit, compute_booking_limit, compute_credit_limit, compute_slot_share
from qlease.model.testbed import Testbed
from qlease.model.time_units import MILLISECOND
from qlease.model.timing import compute_max_age_ns
from qlease.protocol.pooling import compute_margin_ns

# The most by which slack may move an operation's deadline. It bounds how long the operation can be overtaken.
MAX_SLACK_NS: Final = 200 * MILLISECOND
# An attempt is overdue if its deadline precedes that of a resource's last booking by this many pair lifetimes.
OVERDUE_LIFETIME_COUNT: Final = 2.5
# A longer lifetime must not prolong that wait beyond this many typical generation times, or this time if it is longer.
_MAX_OVERDUE_GENERATION_COUNT: Final = 50
_OVERDUE_LIMIT_NS: Final = 100 * MILLISECOND
# The births of a successful attempt span less than one pair lifetime, so at least half of a time slice is usable.
TIME_SLICE_LIFETIME_COUNT: Final = 2
# No sum of a few durations overflows.
MAX_DURATION_NS: Final = NEVER_NS >> 4
_PROTOCOLS: Final = {
    "window": records.WINDOW,
    "calendar": records.CALENDAR,
    "calendar-release": records.CALENDAR_RELEASE,
    "try-release": records.TRY_RELEASE,
    "wound-wait": records.WOUND_WAIT,
}


def build_processors(testbed: Testbed, workers: Sequence[int]) -> Records:
    table, specs = np.zeros(len(testbed.processors), records.PROCESSOR), testbed.processors
    table["worker"] = workers
    table["slot_count"] = table["free_count"] = [spec.communication_qubits for spec in specs]
    table["claim_limit"] = np.maximum(table["slot_count"] - 1, 1)
    table["measurement_ns"] = [spec.gate_duration_ns + spec.measurement_duration_ns for spec in specs]
    table["delay_ns"] = [spec.one_way_delay_ns for spec in specs]
    table["swap_probability"] = [spec.swap_success_probability for spec in specs]
    table["port_count"] = [len(neighbors) for neighbors in testbed.neighbors]
    table["first_port"] = table["port_count"].cumsum() - table["port_count"]
    return table


def configure_links(tables: Tables, testbed: Testbed, settings: Settings) -> None:
    """Fill the tables and the counters that only a controller has."""
    tables.links, tables.generators = _build_links(testbed, settings), _build_generators(testbed)
    tables.credits = np.zeros((len(testbed.links), tables.links["credit_limit"].max(initial=1)), np.int64)
    tables.wheel = np.zeros(WHEEL_LENGTH, np.int64)
    tables.ports = np.array([link for neighbors in testbed.neighbors for link in neighbors.values()], np.int64)
    counters = tables.counters[0]
    counters.max_age_ns = max_age_ns = min(compute_max_age_ns(testbed), MAX_DURATION_NS)
    counters.max_slack_ns = testbed.scale(MAX_SLACK_NS)
    generations_ns = sorted(tables.links["generation_ns"].tolist()) or [0]
    limit_ns = _MAX_OVERDUE_GENERATION_COUNT * generations_ns[len(generations_ns) // 2]
    counters.overdue_ns = min(
        round(OVERDUE_LIFETIME_COUNT * max_age_ns), max(limit_ns, testbed.scale(_OVERDUE_LIMIT_NS))
    )
    counters.time_slice_ns = TIME_SLICE_LIFETIME_COUNT * max_age_ns
    counters.commit_ns = compute_margin_ns(testbed, settings) if settings.is_pooling else -1
    protocol = records.WINDOW if settings.is_pooling else _PROTOCOLS[settings.claim_protocol]
    counters.protocol = records.GREEDY if settings.policy == "greedy" else protocol


def _build_links(testbed: Testbed, settings: Settings) -> Records:
    table, specs = np.zeros(len(testbed.links), records.LINK), testbed.links
    table["first_end"], table["second_end"] = ([spec.ends[side] for spec in specs] for side in (0, 1))
    table["delay_ns"] = [spec.delay_ns for spec in specs]
    generations_ns = np.array([spec.mean_generation_ns for spec in specs])
    table["generation_ns"] = np.minimum(generations_ns, MAX_DURATION_NS >> 4)
    table["spacing_ns"] = np.minimum(settings.calendar_slack * generations_ns, MAX_DURATION_NS >> 4)
    for name, compute_limit in (
        ("credit_limit", compute_credit_limit),
        ("backlog_limit", compute_backlog_limit),
        ("window", compute_booking_limit),
        ("spare_limit", compute_slot_share),
    ):
        table[name] = [compute_limit(testbed, link) for link in range(len(specs))]
    return table


def _build_generators(testbed: Testbed) -> Records:
    table, specs = np.zeros(len(testbed.links), records.GENERATOR), testbed.links
    table["period_ns"] = [spec.attempt_period_ns for spec in specs]
    table["loss_probability"] = [spec.memory_loss_probability for spec in specs]
    probabilities = [spec.success_probability for spec in specs]
    table["log_failure"] = [math.log1p(-value) if value < 1 else -math.inf for value in probabilities]
    return table
