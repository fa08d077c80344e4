"""Every traced herald is in the pair stream within P5's limit, whatever stops its worker. All times are virtual."""

from collections import Counter
from random import Random
from statistics import median

import msgspec
import pytest

from qlease.devices.kernel.scheduler import Scheduler
from qlease.devices.region.control import Controller
from qlease.ledger.leader.herald_recovery import HeraldRecovery
from qlease.ledger.service import LedgerService
from qlease.model.time_units import MILLISECOND, SECOND
from qlease.protocol.herald_copies import HeraldQuery, HeraldReceipt, HeraldStore, decode_batch
from qlease.protocol.layout import get_coordinator
from qlease.protocol.node import Kind
from qlease.protocol.relay_choice import list_candidates
from qlease.protocol.report_codec import ROW, RowKind, decode_report
from qlease.verify.audit.pair_checks import ISOLATION_CAUSE
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.verify.simulation.audit import SimulatedAuditor
from qlease.verify.simulation.simulator import START_UNIX_NS, NetworkFaults
from tests.expected_failures import expect_failure
from tests.verify.harness import build_line_testbed, create_cluster, submit_mirror_program, wait_for_results
from tests.verify.test_lost_heralds import (
    NETWORK_LATENCY_NS,
    crash_worker,
    isolate_worker,
    list_heralds,
    restart_worker,
    wait_for_herald,
)

# It is the controller and hosts both ends of link 0, so no other worker receives its heralds.
WORKER = "worker-0"


def start_program(**settings):
    cluster = create_cluster(build_line_testbed(4, memory_loss_probability=0.2), **settings)
    auditor, job = SimulatedAuditor(cluster), submit_mirror_program(cluster, (0, 1) * 4, gate_count=600)
    wait_for_results(cluster, job, 5 * SECOND)
    herald_count = len(list_heralds(cluster))
    assert cluster.simulator.wait_until(lambda: len(list_heralds(cluster)) > herald_count, SECOND)
    return cluster, auditor, job


def pause_worker(cluster, worker):
    cluster.simulator.pause_node(worker, 1800 * MILLISECOND)
    return lambda: None


def crash_worker_and_leader_coordinator(cluster, worker):
    coordinator = get_coordinator(cluster.find_leader(cluster.groups[1]))
    names = [worker, *(name for name in cluster.simulator.hosts if get_coordinator(name) == coordinator)]
    restarts = [crash_worker(cluster, name) for name in names]
    return lambda: [restart() for restart in restarts]


def assert_first_epoch_is_listed(cluster, job):
    prefix = f"{job.id}-0-"
    expected_ids = sorted(record.pair_id for record, _ in list_heralds(cluster) if record.pair_id.startswith(prefix))
    pairs = [pair for pair in cluster.read_pairs(job) if pair.id.startswith(prefix) and pair.state != "live"]
    assert sorted(pair.id for pair in pairs) == expected_ids
    assert max(pair.finalized_at - pair.expires_at for pair in pairs) <= 1
    return pairs


@pytest.mark.parametrize(
    "inject_fault", [crash_worker, restart_worker, pause_worker, isolate_worker, crash_worker_and_leader_coordinator]
)
@pytest.mark.parametrize("settings", [{}, {"policy": "reserve-after-herald"}, {"feed_forward": "ledger"}])
def test_heralds_of_a_stopped_worker_are_listed_once_within_the_limit(inject_fault, settings):
    cluster, auditor, job = start_program(**settings)
    end_fault = inject_fault(cluster, WORKER)
    cluster.simulator.run_for(900 * MILLISECOND)
    pairs = assert_first_epoch_is_listed(cluster, job)
    end_fault()
    assert auditor.audit_after_recovery().violations == []
    assert assert_first_epoch_is_listed(cluster, job)[: len(pairs)] == pairs


def list_relay_coordinators(cluster, count):
    """Return the nodes of the first `count` coordinators that have a relay of `WORKER`."""
    coordinators = set(map(get_coordinator, list_candidates(cluster.layout, 0)[:count]))
    return [name for name in cluster.simulator.hosts if get_coordinator(name) in coordinators]


@pytest.mark.parametrize("coordinator_count", [3, 5])
def test_heralds_are_listed_within_the_limit_if_only_the_last_relay_is_reachable(coordinator_count):
    """That relay also has the copies of the next pairs, which are never heralded, and are listed as well."""
    cluster, auditor, _ = start_program(coordinator_count=coordinator_count)
    restart_relays(cluster)
    reachable_names = (WORKER, list_candidates(cluster.layout, 0)[-1])
    others = [name for name in cluster.simulator.hosts if name not in reachable_names]
    heal_partition = cluster.simulator.partition_network([WORKER], others)
    cluster.simulator.run_for(2 * SECOND)
    heal_partition()
    assert auditor.audit_after_recovery().violations == []


def test_heralds_are_listed_within_the_limit_if_a_minority_of_coordinators_fails_with_their_worker():
    cluster, auditor, job = start_program(coordinator_count=5)
    restarts = [crash_worker(cluster, name) for name in (WORKER, *list_relay_coordinators(cluster, 2))]
    cluster.simulator.run_for(2 * SECOND)
    for restart in restarts:
        restart()
    assert auditor.audit_after_recovery().violations == []
    assert_first_epoch_is_listed(cluster, job)


@pytest.mark.parametrize("coordinator_count", [3, 5])
def test_heralds_are_listed_within_the_limit_if_the_leader_reaches_no_relay(coordinator_count):
    cluster, auditor, job = start_program(coordinator_count=coordinator_count)
    cluster.simulator.partition_network([cluster.find_leader(cluster.groups[1])], cluster.layout.list_relays())
    restart_worker(cluster, WORKER)
    assert auditor.audit_after_recovery().violations == []
    assert_first_epoch_is_listed(cluster, job)


def test_heralds_are_listed_within_the_limit_if_only_a_follower_is_reachable():
    cluster, auditor, job = start_program()
    restart_relays(cluster)
    follower = next(name for name in cluster.groups[1] if name != cluster.find_leader(cluster.groups[1]))
    others = [name for name in cluster.simulator.hosts if name not in (WORKER, follower)]
    heal_partition = cluster.simulator.partition_network([WORKER], others)
    # With a way back, that follower would become the leader.
    heal_return_path = cluster.simulator.partition_network([follower], [WORKER], is_one_way=True)
    cluster.simulator.run_for(2 * SECOND)
    heal_partition()
    heal_return_path()
    assert auditor.audit_after_recovery().violations == []
    assert_first_epoch_is_listed(cluster, job)


def test_leader_that_reaches_no_worker_gets_the_only_record_through_a_follower(monkeypatch):
    """The relays crash, so the record is in the controller."""
    monkeypatch.setattr(LedgerService, "list_suspect_nodes", lambda _: [])
    cluster = create_cluster(build_line_testbed(4, memory_loss_probability=0), worker_count=None)
    job = submit_mirror_program(cluster, (1, 2) * 4, gate_count=200)
    wait_for_results(cluster, job, 5 * SECOND)
    wait_for_herald(cluster)
    sent_ns = cluster.time_ns - NETWORK_LATENCY_NS
    cluster.simulator.partition_network([cluster.find_leader(cluster.groups[1])], cluster.layout.list_workers())
    for name in cluster.layout.list_relays():
        cluster.crash_node(name)
    cluster.simulator.run_for(900 * MILLISECOND)
    expected_ids = {record.pair_id for record, time_ns in list_heralds(cluster) if time_ns <= sent_ns}
    assert expected_ids <= {pair.id for pair in cluster.read_pairs(job) if pair.state != "live"}


def test_heralds_are_listed_within_the_limit_if_no_replica_reaches_the_first_relays():
    cluster, auditor, job = start_program()
    heal_partition = cluster.simulator.partition_network(cluster.groups[1], list_candidates(cluster.layout, 0)[:2])
    restart = crash_worker(cluster, WORKER)
    cluster.simulator.run_for(2 * SECOND)
    heal_partition()
    restart()
    assert auditor.audit_after_recovery().violations == []
    assert_first_epoch_is_listed(cluster, job)


def test_relay_gets_few_queries_from_each_of_many_shards_while_their_controller_stays_late():
    cluster = SimulatedCluster(build_layout(build_line_testbed(4), 2, coordinator_count=3, shard_count=36))
    assert cluster.wait_until_ready()
    jobs = [submit_mirror_program(cluster, (0, 1) * 4, gate_count=600) for _ in range(60)]
    wait_for_results(cluster, jobs[0], 5 * SECOND)
    query_counts = Counter()

    def drop_report(_, receiver, payload):
        if payload[0] == Kind.HERALD_QUERY:
            query_counts[receiver, msgspec.msgpack.decode(payload[1:], type=HeraldQuery).shard] += 1
        return None if payload[0] == Kind.REPORT else payload

    cluster.simulator.interceptor = drop_report
    cluster.simulator.run_for(SECOND)
    query_counts.clear()
    cluster.simulator.run_for(2 * SECOND)
    assert len({shard for _, shard in query_counts}) >= 20
    # A shard whose first run starts in this time also sends its first queries, both ways.
    assert median(query_counts.values()) <= 8 and max(query_counts.values()) <= 14


def test_leader_lists_the_copies_in_its_own_store_although_every_query_is_lost():
    cluster, _, job = start_program(feed_forward="ledger")
    assert cluster.find_leader(cluster.groups[1]) in list_candidates(cluster.layout, 0)[:2]
    lost_kinds = (Kind.HERALD_QUERY, Kind.HERALD_DETOUR, Kind.HERALD_RESPONSE)
    cluster.simulator.interceptor = lambda _, __, payload: None if payload[0] in lost_kinds else payload
    crash_worker(cluster, WORKER)
    cluster.simulator.run_for(900 * MILLISECOND)
    assert_first_epoch_is_listed(cluster, job)


@pytest.mark.parametrize("is_paused", [False, True])
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_heralds_of_a_restarted_worker_are_listed_after_a_long_outage(is_cancelled, is_paused):
    cluster, auditor, job = start_program()
    restart_worker(cluster, WORKER)
    if is_cancelled:
        cluster.cancel(job)
        cluster.simulator.run_for(100 * MILLISECOND)
    restarts = []
    for name in cluster.groups[1]:
        cluster.simulator.pause_node(name, 20 * SECOND) if is_paused else restarts.append(crash_worker(cluster, name))
    cluster.simulator.run_for(20 * SECOND)
    for restart in restarts:
        restart()
    assert auditor.audit_after_recovery().violations == []


@pytest.mark.parametrize("holder_count", [0, 1, 2])
@pytest.mark.parametrize("inject_fault", [crash_worker, pause_worker, isolate_worker])
def test_heralds_are_listed_in_time_if_their_worker_stops_while_it_sends_the_copies(inject_fault, holder_count):
    cluster, auditor, job = start_program()
    relays, receivers = list_candidates(cluster.layout, 0), []

    def deliver_first_copies(_, destination, payload):
        if payload[0] == Kind.HERALD_COPIES:
            receivers.append(destination)
        return payload if payload[0] != Kind.HERALD_COPIES or destination in relays[:holder_count] else None

    cluster.simulator.interceptor = deliver_first_copies
    assert cluster.simulator.wait_until(lambda: receivers, SECOND, MILLISECOND // 20)
    end_fault, cluster.simulator.interceptor = inject_fault(cluster, WORKER), None
    cluster.simulator.run_for(2 * SECOND)
    end_fault()
    assert auditor.audit_after_recovery().violations == []
    assert job.status.rollback_count


@pytest.mark.parametrize("coordinator_count", [3, 5])
def test_no_pair_is_listed_late_by_a_minority_that_is_cut_off_with_the_worker(coordinator_count):
    cluster, auditor, job = start_program(coordinator_count=coordinator_count)
    names = [WORKER, *list_relay_coordinators(cluster, coordinator_count // 2)]
    heal_partition = cluster.simulator.partition_network(names, cluster.simulator.hosts.keys() - set(names))
    cluster.simulator.run_for(3 * SECOND)
    heal_partition()
    assert auditor.audit_after_recovery().violations == []
    assert_first_epoch_is_listed(cluster, job)


def crash_worker_with_cut_off_minority(cluster, is_restarted=False):
    """Only that minority of the relays has the last copies. Return the function that ends the partition."""
    names = [WORKER, *list_candidates(cluster.layout, 0)[: cluster.layout.coordinator_count // 2]]
    others = cluster.simulator.hosts.keys() - set(names)
    heal_worker = cluster.simulator.partition_network(names[:1], others)
    heal_relays = cluster.simulator.partition_network(names[1:], others)
    cluster.simulator.run_for(200 * MILLISECOND)
    restart = crash_worker(cluster, WORKER)
    heal_worker()
    if is_restarted:
        restart()
    cluster.simulator.run_for(2800 * MILLISECOND)
    return heal_relays if is_restarted else lambda: (heal_relays(), restart())


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("coordinator_count", [3, 5])
def test_copies_that_only_a_minority_has_stored_are_not_listed_late(coordinator_count, is_restarted):
    cluster, auditor, job = start_program(coordinator_count=coordinator_count)
    crash_worker_with_cut_off_minority(cluster, is_restarted)()
    assert auditor.audit_after_recovery().violations == []
    assert_first_epoch_is_listed(cluster, job)
    assert not any(cluster.simulator.get_node(name).heralds._copies for name in cluster.layout.list_relays())


@expect_failure("only the leader that has queried the relays knows their coverage", "assert auditor.audit_after")
def test_later_leader_lists_no_copy_of_a_minority_late():
    cluster, auditor, _ = start_program()
    end_fault = crash_worker_with_cut_off_minority(cluster)
    restart_worker(cluster, cluster.find_leader(cluster.groups[1]))
    cluster.simulator.run_for(2 * SECOND)
    end_fault()
    assert auditor.audit_after_recovery().violations == []


@pytest.mark.parametrize("is_worker_running", [False, True])
def test_herald_is_listed_although_a_majority_lacks_it_after_the_loss_of_a_disk(is_worker_running):
    """The last relay gets no copy, the second loses its disk, and the first is cut off. No report arrives."""
    cluster, _, job = start_program()
    simulator, (first, second, last) = cluster.simulator, list_candidates(cluster.layout, 0)
    simulator.interceptor = lambda source, _, data: None if source == WORKER and data[0] == Kind.REPORT else data
    heals = [simulator.partition_network([WORKER], [last])]
    heals.append(simulator.partition_network([first], cluster.groups[1]))
    heals.append(simulator.partition_network([WORKER], cluster.groups[1], is_one_way=True))
    herald_count = len(list_heralds(cluster))
    simulator.run_for(100 * MILLISECOND)
    assert len(list_heralds(cluster)) > herald_count
    del cluster.herald_disks[second]
    restart_worker(cluster, second)
    simulator.run_for(100 * MILLISECOND * is_worker_running)
    restart = crash_worker(cluster, WORKER)
    simulator.run_for(3 * SECOND)
    expected_ids = {record.pair_id for record, _ in list_heralds(cluster)}
    assert expected_ids - {pair.id for pair in cluster.read_pairs(job)}
    simulator.interceptor = None
    for end_fault in (*heals, restart):
        end_fault()
    simulator.run_for(SECOND)
    assert expected_ids <= {pair.id for pair in cluster.read_pairs(job)}


def test_late_receipt_of_a_restarted_relay_releases_no_batch():
    """The relay's earlier process may have told the leader that it never stores those copies."""
    cluster, _, _ = start_program()
    copier, relays = cluster.simulator.get_node(WORKER)._controller.copier, list_candidates(cluster.layout, 0)
    cluster.simulator.interceptor = lambda _, __, payload: None if payload[0] == Kind.HERALD_RECEIPT else payload
    cluster.simulator.run_for(50 * MILLISECOND)
    batch = copier._batches[0]
    batch.holders.clear()
    copier.handle_receipt(relays[0], HeraldReceipt(copier._incarnation, batch.sequence, 1))
    copier._timeline.now_ns = batch.deadline_ns + 1
    copier.handle_receipt(relays[1], HeraldReceipt(copier._incarnation, batch.sequence, 2))
    copier.handle_receipt(relays[2], HeraldReceipt(copier._incarnation, batch.sequence, batch.store_ids[relays[2]]))
    assert batch.holders == {relays[0], relays[2]}


def test_copy_that_arrives_after_its_cancellation_is_not_listed():
    cluster, auditor, job = start_program()
    simulator, end_ns = cluster.simulator, cluster.time_ns + 2 * SECOND

    def hold_messages(source, destination, payload):
        """The connections deliver what they have buffered when the partition ends, and the worker has crashed."""
        if source == WORKER and payload[0] == Kind.HERALD_COPIES and decode_batch(payload).copies:
            simulator.schedule(end_ns, simulator._deliver, source, destination, payload)
        return None if source == WORKER else payload

    simulator.interceptor = hold_messages
    simulator.run_for(SECOND)
    simulator.interceptor = None
    restart_worker(cluster, WORKER)
    simulator.run_until(end_ns)
    assert auditor.audit_after_recovery().violations == []
    assert_first_epoch_is_listed(cluster, job)


def test_cancellation_that_is_lost_once_still_reaches_the_only_holder():
    cluster, auditor, _ = start_program()
    simulator, holder = cluster.simulator, list_candidates(cluster.layout, 0)[0]
    copier, store = simulator.get_node(WORKER)._controller.copier, simulator.get_node(holder).heralds

    def deliver_copies_to_holder(source, destination, payload):
        if payload[0] == Kind.HERALD_COPIES:
            return payload if destination == holder and decode_batch(payload).copies else None
        return None if payload[0] in (Kind.HERALD_QUERY, Kind.HERALD_RESPONSE, Kind.HERALD_DETOUR) else payload

    simulator.interceptor = deliver_copies_to_holder
    simulator.run_for(100 * MILLISECOND)
    assert copier._batches and simulator.wait_until(lambda: not copier._batches, SECOND)
    assert store._copies
    simulator.interceptor = lambda _, __, payload: payload if payload[0] == Kind.HERALD_COPIES else None
    simulator.run_for(50 * MILLISECOND)
    assert not store._copies
    simulator.interceptor = None
    assert auditor.audit_after_recovery().violations == []


def test_lost_copies_and_receipts_cause_no_rollback():
    cluster, auditor, job = start_program()
    random, kinds = Random(0), (Kind.HERALD_COPIES, Kind.HERALD_RECEIPT)
    cluster.simulator.interceptor = lambda _, __, data: None if data[0] in kinds and random.random() < 0.1 else data
    assert auditor.audit_after_recovery().violations == []
    assert job.status.rollback_count == 0


def test_audit_reports_a_use_before_the_herald_is_stored(monkeypatch):
    cluster, auditor, _ = start_program()
    monkeypatch.setattr(Controller, "_send_part", lambda self, *arguments: self._send_message(*arguments))
    heal_partition = isolate_worker(cluster, WORKER)
    cluster.simulator.run_for(SECOND)
    heal_partition()
    assert "no link heralded it" in auditor.audit_after_recovery().violations[0].message


def test_leader_queries_no_relay_without_a_fault():
    cluster, kinds = create_cluster(), set()
    cluster.simulator.interceptor = lambda _, __, payload: kinds.add(payload[0]) or payload
    submit_mirror_program(cluster, gate_count=600)
    assert cluster.run_until_done()
    cluster.simulator.run_for(SECOND)
    assert Kind.HERALD_COPIES in kinds and kinds.isdisjoint((Kind.HERALD_QUERY, Kind.HERALD_RESPONSE))
    assert not any(cluster.simulator.get_node(name).heralds._copies for name in cluster.layout.list_relays())


def disable_recovery(monkeypatch):
    monkeypatch.setattr(HeraldRecovery, "send_queries", lambda *_: None)
    monkeypatch.setattr(HeraldStore, "advance", lambda _: None)


@pytest.mark.parametrize(("inject_fault", "message"), [(crash_worker, "never listed"), (pause_worker, "was live for")])
def test_audit_reports_a_pair_that_is_listed_late_or_never(monkeypatch, inject_fault, message):
    disable_recovery(monkeypatch)
    cluster, auditor, _ = start_program()
    inject_fault(cluster, WORKER)()
    report = auditor.audit_after_recovery()
    assert report.violation_counts.keys() == {"P5"} and message in report.violations[0].message


def isolate_then_crash_worker(cluster):
    """The copies that left before the partition are on the relays."""
    heal_partition = isolate_worker(cluster, WORKER)
    crash_worker(cluster, WORKER)
    cluster.simulator.run_for(2 * SECOND)
    heal_partition()
    cluster.start_node(WORKER)


def crash_worker_in_lossy_network(cluster):
    restart_worker(cluster, WORKER)
    cluster.simulator.network_faults = NetworkFaults(loss_probability=0.05)
    cluster.simulator.run_for(2 * SECOND)
    cluster.simulator.network_faults = None


@pytest.mark.parametrize("inject_fault", [isolate_then_crash_worker, crash_worker_in_lossy_network])
def test_fault_explains_no_pair_whose_copy_the_leader_could_have_fetched(monkeypatch, inject_fault):
    disable_recovery(monkeypatch)
    cluster, auditor, _ = start_program()
    inject_fault(cluster)
    report = auditor.audit_after_recovery()
    assert (report.violation_counts.keys(), report.isolated_pair_count) == ({"P5"}, 0)


def restart_relays(cluster):
    """They lose their disks too, so that only the worker has its last heralds."""
    cluster.herald_disks.clear()
    for name in cluster.layout.list_relays():
        restart_worker(cluster, name)


def test_fault_explains_no_pair_whose_worker_could_have_reached_a_relay(monkeypatch):
    monkeypatch.setattr(HeraldStore, "advance", lambda _: None)
    cluster, auditor, _ = start_program()
    restart_relays(cluster)
    reachable_names = (WORKER, list_candidates(cluster.layout, 0)[-1])
    others = [name for name in cluster.simulator.hosts if name not in reachable_names]
    heal_partition = cluster.simulator.partition_network([WORKER], others)
    cluster.simulator.run_for(2 * SECOND)
    heal_partition()
    report = auditor.audit_after_recovery()
    assert (report.violation_counts.keys(), report.isolated_pair_count) == ({"P5"}, 0)


def test_fault_explains_no_pair_that_restarted_relays_have_on_disk(monkeypatch):
    disable_recovery(monkeypatch)
    cluster, auditor, _ = start_program()
    for name in cluster.layout.list_relays():
        restart_worker(cluster, name)
    heal_partition = isolate_worker(cluster, WORKER)
    cluster.simulator.run_for(2 * SECOND)
    heal_partition()
    report = auditor.audit_after_recovery()
    assert (report.violation_counts.keys(), report.isolated_pair_count) == ({"P5"}, 0)


def test_pair_whose_relays_are_down_with_its_worker_is_dated_when_it_is_listed():
    cluster, auditor, job = start_program()
    restarts = [crash_worker(cluster, name) for name in (WORKER, *cluster.layout.list_relays())]
    cluster.simulator.run_for(1800 * MILLISECOND)
    read_at, listed_ids = (START_UNIX_NS + cluster.time_ns) / SECOND, {pair.id for pair in cluster.read_pairs(job)}
    for restart in restarts:
        restart()
    report = auditor.audit_after_recovery()
    assert min(pair.finalized_at for pair in cluster.read_pairs(job) if pair.id not in listed_ids) > read_at
    assert {(item.promise, item.cause) for item in report.violations} == {("P5", ISOLATION_CAUSE)}


def test_heralds_of_an_isolated_worker_are_listed_within_the_limit():
    cluster, _, job = start_program()
    isolate_worker(cluster, WORKER)
    cluster.simulator.run_for(1500 * MILLISECOND)
    assert_first_epoch_is_listed(cluster, job)


def test_leader_lists_the_heralds_of_reports_that_follow_a_lost_one():
    cluster, _, job = start_program()
    sequences, delivered_ids = [], set()

    def drop_one_report(sender, _, payload):
        if payload[0] == Kind.REPORT and sender == WORKER:
            report = decode_report(payload)
            sequences.append(report.sequence)
            if report.sequence == sequences[0]:
                return None
            rows = [row for row in ROW.iter_unpack(report.rows) if row[2] <= RowKind.LOST_HERALD]
            delivered_ids.update(f"{job.id}-0-0-{row[1] >> 16}-{row[1] & 0xFFFF}-0-{row[6]}" for row in rows)
        return payload

    cluster.simulator.interceptor = drop_one_report
    cluster.simulator.run_for(200 * MILLISECOND)
    expected_ids = set(delivered_ids)
    cluster.simulator.run_for(800 * MILLISECOND)
    assert expected_ids and expected_ids <= {pair.id for pair in cluster.read_pairs(job) if pair.state != "live"}


def test_pause_of_a_controller_within_its_kernel_makes_no_pair_late(monkeypatch):
    cluster, auditor, _ = start_program()
    take_schedule = Scheduler.take_schedule

    def take_schedule_and_pause(scheduler):
        if len((schedule := take_schedule(scheduler)).heralds):
            monkeypatch.undo()
            cluster.simulator.hosts[WORKER].process.local_time_ns += 1800 * MILLISECOND
        return schedule

    monkeypatch.setattr(Scheduler, "take_schedule", take_schedule_and_pause)
    cluster.simulator.run_for(3 * SECOND)
    assert auditor.audit_after_recovery().violations == []
