"""A sampling process starts while long jobs hold the cores, so its first job must not wait for imports."""

import subprocess
import sys


def test_the_target_of_the_pool_imports_what_decodes_a_job():
    script = "import sys, qlease.sampler.outputs; sys.exit('qlease.ledger.stored.pages' not in sys.modules)"
    assert subprocess.run([sys.executable, "-c", script], timeout=120).returncode == 0
