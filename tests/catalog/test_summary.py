from qlease.catalog.status import ClusterStatus
from qlease.model.program import Submission
from qlease.model.testbed import BUILT_IN_TESTBEDS
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import GetClusterStatus
from tests.verify.harness import build_line_testbed, create_cluster


def test_generating_links_count_as_occupied_slots():
    cluster = create_cluster(build_line_testbed(3))
    cluster.submit(
        Submission("qreg a[40]; qreg b[40];" + "cx a,b;" * 100, partition=(0,) * 40 + (1,) * 40, pinned=True)
    )
    cluster.run_until(3 * SECOND)
    counts = [processor.occupied_slot_count for processor in cluster.get_cluster_status().processors]
    assert (min(counts[:2]) > 0.8, counts[2]) == (True, 0)


def test_devices_are_omitted_until_their_summaries_are_renewed():
    cluster = create_cluster(BUILT_IN_TESTBEDS["reference"])
    assert cluster.wait_until_ready()
    request = GetClusterStatus(cluster.get_cluster_status().devices_version)
    assert cluster.call(cluster.groups[0], request, ClusterStatus).processors == []
    cluster.run_until(cluster.time_ns + SECOND)
    assert len(cluster.call(cluster.groups[0], request, ClusterStatus).processors) == 96
