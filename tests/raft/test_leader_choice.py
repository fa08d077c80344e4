"""`choose_leader` by itself. The election timeout is 100 ns."""

import itertools
from random import Random

import pytest
from msgspec.structs import replace

from qlease.raft.health.choice import Choice, Reason, choose_leader
from qlease.raft.messages import Health, HealthQuery
from qlease.storage.job_queue import NEVER
from tests.raft.harness import Group

VOTERS = "abcde"


def build_health(delays=(), **changes):
    """`delays` has round trips by pair of names, and `changes` the fields of a replica by its name."""
    delays = {frozenset(pair): delay for pair, delay in dict(delays).items()}
    return {
        name: Health(
            **{"write_ns": 1, **changes.get(name, {})},
            delays_ns={peer: delays.get(frozenset((name, peer)), 1) for peer in VOTERS if peer != name},
        )
        for name in VOTERS
    }


def choose(health, leader="a", preferred_leader=None):
    return choose_leader(health, VOTERS, leader, preferred_leader, 100)


SLOW_LINK = {"a" + name: 500 for name in "bcde"}
MISSES_WORKER = {"probed_nodes": {"worker-0": False}}
REACHES_WORKER = {"probed_nodes": {"worker-0": True}}


@pytest.mark.parametrize(
    ("health", "expected"),
    [
        (build_health(), Choice("a")),
        (build_health(SLOW_LINK), Choice("b", Reason.COMMITS)),
        (build_health(SLOW_LINK, b={"is_candidate": False}, c={"write_ns": 900}), Choice("d", Reason.COMMITS)),
        (build_health({"ab": 500, "ac": 500}), Choice("a")),
        (build_health(dict.fromkeys(itertools.combinations(VOTERS, 2), 500)), Choice("a")),
        (build_health(SLOW_LINK, **{name: {"stall_ns": 200} for name in "bcde"}), Choice("a")),
        (build_health(SLOW_LINK, e={"slow_leaders": ["b"]}), Choice("c", Reason.COMMITS)),
        (build_health(SLOW_LINK, e={"slow_leaders": ["b", "c"]}), Choice("a")),
        (build_health(a={"storage_lag_ns": 200}), Choice("b", Reason.DISK)),
        (build_health(a={"storage_lag_ns": NEVER}, b={"storage_lag_ns": NEVER}), Choice("c", Reason.DISK)),
        (build_health(**{name: {"storage_lag_ns": 500} for name in VOTERS}), Choice("a")),
        (build_health({"ab": NEVER}, a={"storage_lag_ns": 200}), Choice("c", Reason.DISK)),
        (build_health(a=MISSES_WORKER, d=REACHES_WORKER), Choice("d", Reason.REACH)),
        (build_health(a={"storage_lag_ns": 200, **REACHES_WORKER}, b=MISSES_WORKER), Choice("a")),
        (build_health(SLOW_LINK, a=REACHES_WORKER, b=MISSES_WORKER), Choice("b", Reason.COMMITS)),
    ],
)
def test_leader_is_replaced_only_by_a_clearly_better_replica(health, expected):
    assert choose(health) == expected


@pytest.mark.parametrize(
    ("changes", "expected_name"),
    [
        ({}, "c"),
        ({"c": {"storage_lag_ns": 80}}, "a"),
        ({"c": {"stall_ns": 80}}, "a"),
        ({"b": {"slow_leaders": ["c"]}}, "a"),
        ({"a": REACHES_WORKER, "c": MISSES_WORKER}, "a"),
    ],
)
def test_preferred_leader_returns_unless_it_is_worse(changes, expected_name):
    assert choose(build_health(**changes), preferred_leader="c").name == expected_name


def test_missing_reports_count_in_favor_of_the_leader():
    assert choose({name: item for name, item in build_health(SLOW_LINK).items() if name in "bc"}) == Choice("a")


def test_choices_under_constant_health_never_cycle():
    random = Random(0)
    for _ in range(3000):
        delays = {pair: random.choice((1, 1, 1, 40, 90, 300, NEVER)) for pair in itertools.combinations(VOTERS, 2)}
        health = {
            name: replace(
                item,
                write_ns=random.choice((1, 1, 30, 200, 2000)),
                storage_lag_ns=random.choice((0, 0, 0, 150, 900, NEVER)),
                probed_nodes={node: random.random() < 0.8 for node in "xy"},
            )
            for name, item in build_health(delays).items()
        }
        leaders = [random.choice(VOTERS)]
        while (choice := choose(health, leaders[-1], "a")).reason:
            assert choice.name not in leaders
            leaders.append(choice.name)


def test_healthy_group_exchanges_no_health():
    group, message_types = Group(5, preferred_leader="a").start(), set()
    group.wait_for_convergence()
    group.drop_filter = lambda _, __, message: message_types.add(type(message))
    group.commit(50)
    group.run_for(10_000)
    assert message_types and HealthQuery not in message_types
