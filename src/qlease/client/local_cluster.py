"""A client with its own temporary cluster."""

import os
import shutil
import tempfile
import weakref
from contextlib import ExitStack
from pathlib import Path

from qlease.client.client import Client
from qlease.client.platforms import require_linux
from qlease.client.testbed_choice import convert_testbed
from qlease.model.settings import Settings
from qlease.model.testbed import TestbedSpec
from qlease.model.testbed_file import load_testbed


class LocalCluster(Client):
    """Starts a cluster of real processes on loopback, sized for this machine, and is its admin's client.

    `testbed` is a built-in name, a TOML file or a `TestbedSpec`. `close()` stops the processes and deletes their
    data, and so does the interpreter's exit.
    """

    def __init__(
        self,
        testbed: str | os.PathLike[str] | TestbedSpec = "reference",
        *,
        coordinator_count: int | None = None,
        worker_count: int | None = None,
        settings: Settings | None = None,
    ) -> None:
        require_linux("an embedded cluster")
        from qlease.cluster.launcher import ClusterOptions, start_cluster

        options = ClusterOptions(
            testbed=convert_testbed(testbed) if isinstance(testbed, TestbedSpec) else load_testbed(os.fspath(testbed)),
            coordinator_count=coordinator_count,
            worker_count=worker_count,
            settings=settings or Settings(),
            is_embedded=True,
        )
        with ExitStack() as stack:
            self.data_directory = Path(tempfile.mkdtemp(prefix="qlease-"))
            stack.callback(shutil.rmtree, self.data_directory, ignore_errors=True)
            self.cluster = start_cluster(self.data_directory, options)
            stack.callback(self.cluster.stop)
            super().__init__(self.cluster.urls, self.cluster.admin_token)
            self._stop_cluster = weakref.finalize(self._connection, _close_in_owner, stack.pop_all(), os.getpid())

    def close(self) -> None:
        super().close()
        self._stop_cluster()


def _close_in_owner(stack: ExitStack, owner_pid: int) -> None:
    """A forked process that closes the client or exits leaves the cluster to the process that started it."""
    if os.getpid() == owner_pid:
        stack.close()
