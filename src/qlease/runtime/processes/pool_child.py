"""A child process of `ProcessPool`, and the framing of its jobs and responses."""

import os
import resource
import socket
import struct
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Final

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


class _JobThread:
    """Runs jobs. Niceness belongs to a thread and cannot be lowered again, so a new thread follows each long job."""

    def __init__(self) -> None:
        threading.stack_size(_STACK_BYTES)
        self._start_thread()

    def run_job(self, function: Callable[[bytes], bytes], payload: bytes, memory_limit_bytes: int) -> tuple[int, bytes]:
        long_from_s = time.process_time() + LONG_JOB_CPU_S
        future = self._executor.submit(run_job, function, payload, memory_limit_bytes)
        while wait([future], LONG_JOB_CPU_S / 2).not_done:
            if time.process_time() >= long_from_s:
                os.setpriority(os.PRIO_PROCESS, self._thread_id, os.nice(0) + LONG_JOB_NICENESS)
                self._executor.shutdown()
                self._start_thread()
        return future.result()

    def _start_thread(self) -> None:
        self._executor = ThreadPoolExecutor(1)
        self._thread_id = self._executor.submit(threading.get_native_id).result()


def serve_jobs(function: Callable[[bytes], bytes], connection: socket.socket, memory_limit_bytes: int) -> None:
    """Report readiness with this process's ID, and run jobs until `connection` closes."""
    requests, responses = connection.makefile("rb"), connection.makefile("wb")
    thread = _JobThread()
    resource.setrlimit(resource.RLIMIT_DATA, (memory_limit_bytes, resource.getrlimit(resource.RLIMIT_DATA)[1]))
    status, body = STATUS_VALUE, b"%d" % os.getpid()
    while True:
        responses.write(HEADER.pack(status, len(body)))
        responses.write(body)
        responses.flush()
        if status == STATUS_FATAL or len(header := requests.read(HEADER.size)) < HEADER.size:
            return
        payload = requests.read(HEADER.unpack(header)[1])
        status, body = thread.run_job(function, payload, memory_limit_bytes)
