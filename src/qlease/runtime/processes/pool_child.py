"""A child process of `ProcessPool`, and the framing of its jobs and responses."""

import contextlib
import os
import resource
import signal
import socket
import struct
import threading
import traceback
from collections.abc import Callable
from typing import Final, NoReturn

import msgspec

from qlease.model.errors import LimitExceededError, QleaseError

HEADER: Final = struct.Struct("!BQ")
STATUS_VALUE: Final = 0
STATUS_ERROR: Final = 1
# The child exits after this error, because its state is unknown.
STATUS_FATAL: Final = 2
# A job that has used this much CPU time continues at a lower priority, behind its parent and the short jobs.
# A higher niceness could starve it into its timeout on a saturated host.
LONG_JOB_CPU_S: Final = 0.2
LONG_JOB_NICENESS: Final = 5
# As for a main thread. Without a limit on the stack, the default for other threads is smaller.
_STACK_BYTES: Final = 8 << 20


class ChildOptions(msgspec.Struct, frozen=True):
    target: str
    memory_limit_bytes: int
    niceness: int
    parent_pid: int


def run_job(function: Callable[[bytes], bytes], payload: bytes, memory_limit_bytes: int) -> tuple[int, bytes]:
    """Return the status and the body of the response to `payload`."""
    try:
        return STATUS_VALUE, function(payload)
    except QleaseError as error:
        return STATUS_ERROR, msgspec.msgpack.encode(error.to_detail())
    except MemoryError:
        detail = LimitExceededError(f"the job needs more than {memory_limit_bytes >> 20} MiB of memory").to_detail()
    except BaseException as error:  # A Rust panic is not an Exception.
        traceback.print_exc()
        detail = QleaseError(f"the job failed with {type(error).__name__}").to_detail()
    return STATUS_FATAL, msgspec.msgpack.encode(detail)


def serve_jobs(function: Callable[[bytes], bytes], connection: socket.socket, memory_limit_bytes: int) -> NoReturn:
    """Report readiness with this process's ID, run jobs until `connection` closes, and exit.

    Niceness belongs to a thread and cannot be lowered again, so a new thread follows each long job. This thread only
    waits for the timer of a job's CPU time.
    """
    requests, responses = connection.makefile("rb"), connection.makefile("wb")

    def send_response(status: int, body: bytes) -> None:
        responses.write(HEADER.pack(status, len(body)))
        responses.write(body)
        responses.flush()

    def serve_until_long_job() -> None:
        status = STATUS_VALUE
        try:
            while status != STATUS_FATAL and len(header := requests.read(HEADER.size)) == HEADER.size:
                payload = requests.read(HEADER.unpack(header)[1])
                signal.setitimer(signal.ITIMER_PROF, LONG_JOB_CPU_S)
                status, body = run_job(function, payload, memory_limit_bytes)
                remaining_s, _ = signal.setitimer(signal.ITIMER_PROF, 0)
                send_response(status, body)
                if not remaining_s and status != STATUS_FATAL:
                    return
        except BaseException as error:
            if not isinstance(error, ConnectionError):
                traceback.print_exc()
                os._exit(1)
        os._exit(0)

    threading.stack_size(_STACK_BYTES)
    resource.setrlimit(resource.RLIMIT_DATA, (memory_limit_bytes, resource.getrlimit(resource.RLIMIT_DATA)[1]))
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGPROF})
    send_response(STATUS_VALUE, b"%d" % os.getpid())
    while True:
        (thread := threading.Thread(target=serve_until_long_job)).start()
        signal.sigwait({signal.SIGPROF})
        with contextlib.suppress(ProcessLookupError):
            os.setpriority(os.PRIO_PROCESS, thread.native_id or 0, os.nice(0) + LONG_JOB_NICENESS)
        thread.join()
