"""A catalog that a forced recovery has left without testbed versions that its shards have. All times are virtual."""

from qlease.model.testbed import TestbedSpec
from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import GetTestbed
from qlease.protocol.layout_history import TestbedVersion
from tests.verify.harness import create_cluster
from tests.verify.test_testbed_updates import update_testbed


def test_catalog_adopts_the_testbed_versions_of_its_shards():
    cluster = create_cluster(TestbedSpec(processor_count=2, links=((0, 1),)), coordinator_count=1)
    assert cluster.wait_until_ready()
    (name,) = catalog = cluster.groups[0]
    old_disk, fidelities = cluster.disks[name].clone(), [0.95, 0.9, 0.85, 0.8]
    specs = [TestbedSpec(processor_count=2, links=((0, 1),), initial_fidelity=value) for value in fidelities]
    for spec in specs[:-1]:
        update_testbed(cluster, spec)
    expected = [cluster.call(catalog, GetTestbed(version), TestbedVersion) for version in (2, 3, 4)]
    cluster.crash_node(name)
    cluster.disks[name] = old_disk
    cluster.start_node(name)
    cluster.simulator.run_for(3 * SECOND)
    assert [cluster.call(catalog, GetTestbed(version), TestbedVersion) for version in (2, 3, None)] == expected
    update_testbed(cluster, specs[-1])
    assert cluster.call(catalog, GetTestbed(None), TestbedVersion).version == 5
