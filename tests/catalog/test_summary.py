from qlease.model.program import Submission
from qlease.model.time_units import SECOND
from tests.verify.harness import build_line_testbed, create_cluster


def test_generating_links_count_as_occupied_slots():
    cluster = create_cluster(build_line_testbed(3))
    cluster.submit(
        Submission("qreg a[40]; qreg b[40];" + "cx a,b;" * 100, partition=(0,) * 40 + (1,) * 40, pinned=True)
    )
    cluster.run_until(3 * SECOND)
    counts = [processor.occupied_slot_count for processor in cluster.get_cluster_status().processors]
    assert (min(counts[:2]) > 0.8, counts[2]) == (True, 0)
