"""P5 holds after a restart of a whole shard, however long its log takes to replay. All times are virtual."""

from qlease.model.time_units import SECOND
from qlease.raft.replica import Replica
from qlease.verify.simulation.simulator import START_UNIX_NS
from tests.verify.harness import create_cluster, submit_mirror_program

REPLAY_NS = 2 * SECOND


def test_pairs_are_final_within_the_limit_after_the_replicas_have_started(monkeypatch):
    cluster = create_cluster()
    job, simulator, replicas = submit_mirror_program(cluster, gate_count=900), cluster.simulator, cluster.groups[1]
    simulator.run_for(SECOND)
    live_ids = {pair.id for pair in cluster.read_pairs(job) if pair.state == "live"}
    last_index, apply_entries = simulator.get_node(replicas[0]).replica.log.commit_index, Replica._apply_entries

    def apply_entries_slowly(replica, start_ns):
        first_index, has_more = replica.applied_index, apply_entries(replica, start_ns)
        if replica.name in replicas:
            entry_count = max(min(replica.applied_index, last_index) - first_index, 0)
            replica.environment.read_clock.__self__.local_time_ns += REPLAY_NS * entry_count // last_index
        return has_more

    monkeypatch.setattr(Replica, "_apply_entries", apply_entries_slowly)
    for name in replicas:
        cluster.kill_node(name)
    started_ns = max(cluster.start_node(name) or simulator.hosts[name].process.local_time_ns for name in replicas)
    assert cluster.run_until_done()
    finalized_at = max(pair.finalized_at for pair in cluster.read_pairs(job) if pair.id in live_ids)
    assert finalized_at <= (START_UNIX_NS + started_ns) / SECOND + 1
