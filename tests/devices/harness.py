"""Reads the tables of a simulated cluster's controller."""

from random import Random

from qlease.verify.circuits import generate_mirror_program

PROTOCOLS = ["window", "calendar-release", "calendar", "try-release", "wound-wait"]


def get_controller_tables(cluster):
    name = cluster.layout.list_workers()[cluster.layout.controller]
    return cluster.simulator.get_node(name)._controller.scheduler._memory.tables


def count_occupied_slots(cluster, processor):
    """Return the slots that hold a half or are lent to a link."""
    record = get_controller_tables(cluster).processors[processor]
    return record.slot_count - record.free_count


def assert_testbed_is_idle(cluster):
    tables = get_controller_tables(cluster)
    assert (tables.processors["free_count"] == tables.processors["slot_count"]).all()
    counts = {
        "processors": "claimed_count active_count",
        "links": "demand_count lent_count booked_count spare_count pool_count",
        "generators": "request_count credit_count",
        "attempts": "run",
    }
    for name, fields in counts.items():
        assert [field for field in fields.split() if getattr(tables, name)[field].any()] == []


def submit_pinned_programs(cluster, ends, qubit_count, gate_count):
    for seed, pair in enumerate(ends):
        program = generate_mirror_program(Random(seed), pair * qubit_count, gate_count, pinned=True)
        cluster.submit(program.submission, f"user-{seed}", expected=program.expected)


def compute_consumed_share(cluster):
    states = [pair.state for job in cluster.jobs for pair in cluster.read_pairs(job)]
    return states.count("consumed") / len(states)
