"""A catalog that a forced recovery or an earlier backup has left behind its shards. All times are virtual."""

from types import NoneType

from qlease.model.time_units import SECOND
from qlease.protocol.catalog_api import Credentials, GetCredentials
from qlease.protocol.ledger_api import RevokeCredentials
from tests.catalog.test_retention import create_cluster


def test_credentials_catch_up_with_a_revocation_that_only_a_shard_remembers():
    cluster = create_cluster()
    credentials = cluster.call(cluster.groups[0], GetCredentials(), Credentials)
    lost_version = credentials.version + 10**6
    cluster.call(cluster.groups[2], RevokeCredentials("admin", lost_version), NoneType)
    cluster.simulator.run_for(3 * SECOND)
    current = cluster.call(cluster.groups[0], GetCredentials(credentials.digest), Credentials | None)
    assert current is not None and current.version >= lost_version and current.users == credentials.users
