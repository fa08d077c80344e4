"""`python -m qlease.cluster.supervisor OPTIONS_JSON`."""

import sys

import msgspec

from qlease.cluster.supervisor.control import SupervisorOptions
from qlease.cluster.supervisor.main import run_supervisor

run_supervisor(msgspec.json.decode(sys.argv[1], type=SupervisorOptions))
