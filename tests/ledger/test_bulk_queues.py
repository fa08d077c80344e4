from types import SimpleNamespace

from qlease.ledger.leader.bulk_queues import ReadQueue, WriteQueue
from qlease.model.program import Submission
from qlease.model.settings import Settings
from qlease.protocol.blobs import BATCH_COST
from qlease.protocol.pacing import compute_lease_window
from qlease.runtime.rpc.requests import Reply
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from tests.analysis.circuits import HEADER, TESTBED

READ_SLICE_NS = 2_000_000


def build_reply(request_id):
    return Reply(None, "gateway-0-c0", request_id)


def test_reads_run_in_slices_and_a_light_user_passes_a_backlog():
    clock, served = SimpleNamespace(now_ns=0), []
    queue = ReadQueue(SimpleNamespace(read_clock=lambda: clock.now_ns))

    def add_read(user, request_id):
        def read():
            served.append(user)
            clock.now_ns += READ_SLICE_NS // 2

        queue.add_read(user, build_reply(request_id), read)

    for request_id in [*range(100), *range(100)]:
        add_read("heavy", request_id)
    assert queue.advance(READ_SLICE_NS) == queue.advance(READ_SLICE_NS) == 2 * READ_SLICE_NS
    assert served == ["heavy"] * 2
    add_read("light", 100)
    while len(queue.list_replies()):
        clock.now_ns += READ_SLICE_NS
        queue.advance(READ_SLICE_NS)
    assert served.index("light") <= 3 and served.count("heavy") == 100


def test_a_user_has_one_batch_in_the_log_and_others_do_not_wait_for_it():
    barriers, started = [], []
    queue = WriteQueue(barriers.append)
    for request_id, user in enumerate(["heavy"] * 5 + ["light"]):
        queue.add_write(user, build_reply(request_id), lambda user=user: started.append(user), BATCH_COST)
    assert started == ["heavy", "light"]
    while barriers:
        barriers.pop()()
    assert started.count("heavy") == 5


def test_the_programs_of_one_user_share_their_lease_windows():
    lone_window = compute_lease_window(Settings(), 1)
    assert 20 * compute_lease_window(Settings(), 21, 20) <= 2 * lone_window
    assert compute_lease_window(Settings(), 21, 1) == lone_window
    assert compute_lease_window(Settings(lease_window=1), 400, 400) == 1


def run_local_programs(deadlines_s):
    """Return the simulated time that each program of one user takes. The lease window limits them all."""
    cluster = SimulatedCluster(build_layout(TESTBED, coordinator_count=1, settings=Settings(lease_window=8)))
    source = f"{HEADER}qreg q[10];" + "x q;" * 200
    jobs = [cluster.submit(Submission(source, shots=0, deadline_s=deadline_s)) for deadline_s in deadlines_s]
    assert cluster.run_until_done()
    return [job.status.finished_at - job.status.submitted_at for job in jobs]


def test_a_loose_deadline_does_not_widen_the_lease_window_and_a_tight_one_is_met():
    (lone_s,), shared_s = run_local_programs([None]), run_local_programs([None] * 12)
    assert min(shared_s) > 4 * lone_s
    # Admission allows for the slowest lease cycle, so it refuses a deadline near `lone_s`.
    *loose_s, tight_s = run_local_programs([1e4] * 11 + [15])
    assert min(loose_s) > 4 * lone_s
    assert tight_s < 3 * lone_s
