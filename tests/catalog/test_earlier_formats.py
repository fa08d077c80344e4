"""Logs and snapshots of catalog formats 1 and 2, written here field by field as those releases encoded them."""

import msgspec
import pytest

from qlease.catalog.state.machine import CatalogState
from qlease.migrations.catalog import upgrade
from qlease.protocol.catalog_api import Credentials, GetCredentials, SetToken, User
from qlease.storage.encoding import Entry, Position, Snapshot
from qlease.storage.memory_storage import MemoryDisk, MemoryStorage
from tests.catalog.harness import CatalogCluster


def encode_format1(tag, **fields):
    return msgspec.msgpack.encode({"type": tag, **fields})


def encode_format2(tag, caller, **fields):
    return encode_format1(tag, caller_token_hash=caller, **fields)


# Releases 0.4.0 and 0.5.0 replay this to a count of 9 instead of 7, and drop the demotion and the revocation.
FORMAT1_LOG = [
    encode_format1("BootstrapAdmin", token_hash=b"admin"),
    encode_format1("CreateUser", user=User("ada"), token_hash=b"ada"),
    encode_format1("CreateUser", user=User("bob"), token_hash=b"bob"),
    encode_format1("UpdateUser", user=User("bob", weight=2), seen_change_count=0),
    encode_format1("UpdateUser", user=User("ada", "admin"), seen_change_count=1),
    encode_format1("UpdateUser", user=User("ada"), seen_change_count=2),
    encode_format1("SetToken", name="bob", token_hash=b"leaked", seen_change_count=3),
    encode_format1("SetToken", name="bob", token_hash=None, seen_change_count=4),
    encode_format1("SetDrained", is_drained=True, processor=4, link=None, seen_change_count=5),
    encode_format1("SetDrained", is_drained=False, processor=4, link=None, seen_change_count=6),
]


def replay_log(commands, state=None):
    """Restore a snapshot after each command, as a replica may."""
    state = state or CatalogState()
    for command in commands:
        state.apply(command, 0)
        snapshot, state = state.create_snapshot(), CatalogState()
        state.restore_snapshot(snapshot)
    return state


def encode_format2_snapshot(users, token_hashes):
    fields = {"drained_processors": [], "drained_links": [], "programs": [], "changes": {"count": 9}}
    return msgspec.msgpack.encode({"version": 2, "users": users, "token_hashes": token_hashes} | fields)


def restore_format2_snapshot(users, token_hashes):
    state = CatalogState()
    state.restore_snapshot(encode_format2_snapshot(users, token_hashes))
    return state


def test_log_of_format_1_gives_the_state_that_its_release_served():
    state = replay_log(FORMAT1_LOG)
    assert state.get_credentials().users == {b"admin": User("admin", "admin"), b"ada": User("ada")}
    assert (state.users["bob"].weight, state.drained_processors) == (2, set())


def test_repair_keeps_what_a_release_of_format_2_acknowledged_after_its_wrong_replay():
    rotation = encode_format2("SetToken", b"admin", name="eve", token_hash=b"rotated", seen_change_count=9)
    state = replay_log(
        [
            *FORMAT1_LOG,
            # That release still took ada for an admin.
            encode_format2("CreateUser", b"ada", user=User("eve", "admin"), token_hash=b"eve"),
            rotation,
            encode_format2("SetToken", b"admin", name="eve", token_hash=None, seen_change_count=10),
            rotation,
            encode_format2("CreateUser", b"rotated", user=User("refused"), token_hash=b"refused"),
            encode_format2("UpdateUser", b"admin", user=User("ada"), fields=["role"], seen_change_count=11),
            encode_format2("SetDrained", b"ada", is_drained=True, processor=1, link=None, seen_change_count=12),
        ]
    )
    assert set(state.users) == {"admin", "ada", "bob", "eve"}
    assert (set(state.get_credentials().users), state.drained_processors) == ({b"admin", b"ada"}, set())


def upgrade_replicas(leader_state, *follower_states):
    """Return a cluster whose replicas have replayed these states. Its first leader has `leader_state`."""
    cluster = CatalogCluster()
    nodes = sorted(map(cluster.simulator.get_node, cluster.replicas), key=lambda node: not node.replica.is_leader)
    for node, state in zip(nodes, (leader_state, *follower_states), strict=True):
        if state is None:
            cluster.crash_replica(node.environment.name)
        else:
            node.state.restore_snapshot(state.create_snapshot())
    nodes[0].handle_leadership_change(True)
    return cluster, [node.state for node in nodes if cluster.simulator.get_node(node.environment.name)]


WRONG_USERS = [User("admin", "admin"), User("ada", "admin"), User("bob", weight=2)]
WRONG_TOKENS = {"admin": b"admin", "ada": b"ada", "bob": b"leaked"}
REVOKED_TOKENS = {"admin": b"admin", "ada": b"ada"}


@pytest.mark.parametrize(
    "followers",
    [
        lambda: [restore_format2_snapshot(WRONG_USERS, WRONG_TOKENS), replay_log(FORMAT1_LOG)],
        lambda: [None, restore_format2_snapshot([User("admin", "admin"), User("ada"), User("bob")], REVOKED_TOKENS)],
    ],
    ids=["one has the log", "snapshots differ and one is down"],
)
def test_replicas_with_different_tokens_end_with_the_same_and_no_withdrawn_access(followers, monkeypatch):
    monkeypatch.setattr(upgrade, "PEER_TIMEOUT_NS", 10**9)
    cluster, states = upgrade_replicas(restore_format2_snapshot(WRONG_USERS, WRONG_TOKENS), *followers())
    credentials = cluster.call(GetCredentials(), Credentials)
    assert credentials.users == {b"admin": User("admin", "admin"), b"ada": User("ada")}
    assert cluster.call(SetToken("bob", b"new"), User) == User("bob", weight=2)
    cluster.run_for(1)
    assert len({state.create_snapshot() for state in states}) == 1


def test_snapshots_that_all_lack_changes_are_repaired_from_the_log_that_they_cover():
    disk, jobs = MemoryDisk(), []
    storage = MemoryStorage(jobs.append, disk)
    storage.log.append(Entry(1, 0, FORMAT1_LOG, False))
    storage.log.write()
    for snapshot in (None, Snapshot(Position(1, 1), [encode_format2_snapshot(WRONG_USERS, WRONG_TOKENS)])):
        if snapshot is not None:
            storage.save_snapshot(snapshot, lambda: None)
        while jobs:
            jobs.pop(0)()
            storage.advance(0)
    cluster = CatalogCluster()
    for name in cluster.replicas:
        cluster.crash_replica(name)
    for name in cluster.replicas:
        cluster._disks[name] = disk.clone()
        cluster.simulator.start_node(name)
    assert cluster.simulator.get_node(cluster.replicas[0]).storage.snapshot_position.index == 1
    assert cluster.call(GetCredentials(), Credentials).users == {b"admin": User("admin", "admin"), b"ada": User("ada")}
