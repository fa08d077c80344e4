"""`python -m qlease.cluster.node [--standby] NAME DATA_DIRECTORY [HOST]`."""

import os
import sys

from qlease.cluster.directory import ClusterDirectory
from qlease.cluster.node.main import run_node
from qlease.cluster.node.standby import STANDBY_OPTION, wait_as_standby

if sys.argv[1] == STANDBY_OPTION:
    del sys.argv[1]
    wait_as_standby(sys.argv[1])
# Stored state is crash-safe, so exit does not wait for storage threads or free the heap.
os._exit(run_node(sys.argv[1], ClusterDirectory(sys.argv[2]), host=next(iter(sys.argv[3:]), None)))
