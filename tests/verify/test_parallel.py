"""The executor of audits and seeds ends promptly, whatever happens to its children."""

import os
import signal
import subprocess
import sys
import time

import psutil
import pytest

from qlease.cli.submission import interrupt_on_termination
from qlease.verify.parallel import open_executor


def return_during_termination():
    """Stop the parent, so that SIGTERM reaches the process group while the result is partly written."""
    os.kill(os.getppid(), signal.SIGSTOP)
    subprocess.Popen(["sh", "-c", "trap '' TERM; sleep 1; kill -TERM 0; kill -CONT 0"])
    return bytes(16 << 20)


def test_signal_to_the_process_group_ends_the_executor():
    with subprocess.Popen([sys.executable, __file__], start_new_session=True, stderr=subprocess.PIPE) as process:
        try:
            assert b"KeyboardInterrupt" in process.communicate(timeout=60)[1]
        finally:
            process.kill()


def test_error_ends_the_running_calls():
    with pytest.raises(ZeroDivisionError), open_executor(2) as executor:
        running = executor.submit(time.sleep, 3600)
        pid = executor.submit(os.getpid).result()
        executor.submit(divmod, 1, 0).result()
    assert isinstance(running.exception(), ChildProcessError) and not psutil.pid_exists(pid)


def test_child_that_exits_fails_its_call():
    with pytest.raises(ChildProcessError, match="exited with status 3"), open_executor(2) as executor:
        executor.submit(os._exit, 3).result()


if __name__ == "__main__":
    with interrupt_on_termination(), open_executor(2) as script_executor:
        script_executor.submit(return_during_termination).result()
        time.sleep(3600)
