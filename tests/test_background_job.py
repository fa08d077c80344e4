"""The suite passes as a shell's background job, which ignores SIGINT."""

import signal
import subprocess
import sys


def test_child_process_has_the_default_sigint_handler():
    source = "import signal; assert signal.getsignal(signal.SIGINT) is signal.default_int_handler"
    subprocess.run([sys.executable, "-c", source], check=True)


def test_child_process_has_that_handler_if_the_suite_ignores_sigint():
    test = f"{__file__}::{test_child_process_has_the_default_sigint_handler.__name__}"
    command = [sys.executable, "-m", "pytest", "--quiet", "-p", "no:cacheprovider", test]
    subprocess.run(command, check=True, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_IGN))
