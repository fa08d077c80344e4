"""Divides the tests among pytest's workers so that all finish together. See journal/test-run-time.md.

`durations.json` affects only the order. `--store-durations` updates it for the test functions that have run.
"""

import json
from pathlib import Path

import pytest

DURATIONS_FILE = Path(__file__).with_name("durations.json")
MIN_STORED_DURATION_S = 8


def get_function_id(node_id):
    """Return `node_id` without its parameters and its `xdist_group`."""
    return node_id.partition("[")[0].partition("@")[0]


def read_durations():
    """Return the seconds of the longest case of each slow test function."""
    return json.loads(DURATIONS_FILE.read_text())


def store_durations(reports):
    measured = {}
    for report in sorted(reports, key=lambda report: report.duration):
        measured[get_function_id(report.nodeid)] = round(report.duration)
    durations = {key: value for key, value in (read_durations() | measured).items() if value >= MIN_STORED_DURATION_S}
    DURATIONS_FILE.write_text(json.dumps(durations, indent=0, sort_keys=True) + "\n")


def has_shared_fixture(item):
    """Return whether `item` uses a fixture of this suite that several tests share, which each worker would repeat."""
    definitions = (overrides[-1] for overrides in item._fixtureinfo.name2fixturedefs.values())
    return any(
        definition.scope != "function" and definition.func.__module__.startswith("tests.") and not definition._autouse
        for definition in definitions
    )


def get_duration_s(item, durations):
    return durations.get(get_function_id(item.nodeid), 0)


def order_for_work_stealing(items, durations, worker_count):
    """Return `items` with the slow ones at the front of each worker's range. An idle worker steals from the end."""
    is_slow = {item: get_duration_s(item, durations) > 0 and not has_shared_fixture(item) for item in items}
    slow_items = sorted(filter(is_slow.get, items), key=lambda item: -get_duration_s(item, durations))
    other_items = [item for item in items if not is_slow[item]]
    ordered = []
    for index in range(worker_count):
        own_items = slow_items[index::worker_count]
        count = max((len(items) - len(ordered)) // (worker_count - index) - len(own_items), 0)
        ordered += own_items + other_items[:count]
        del other_items[:count]
    return ordered


def order_for_groups(items, durations):
    """Return `items` with the slowest first. The tests of a file that share a fixture become a group."""
    shared_items = list(filter(has_shared_fixture, items))
    for item in shared_items:
        item.add_marker(pytest.mark.xdist_group(item.nodeid.partition("::")[0].removesuffix(".py").replace("/", ".")))
    other_items = [item for item in items if item not in shared_items]
    return shared_items + sorted(other_items, key=lambda item: -get_duration_s(item, durations))
