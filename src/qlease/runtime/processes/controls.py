"""Linux process controls shared by nodes and pool children."""

import contextlib
import ctypes
import os
import signal
import struct
import sys
import time
from pathlib import Path
from typing import Final

_PR_SET_PDEATHSIG: Final = 1
_PR_SET_CHILD_SUBREAPER: Final = 36
_AUTOGROUP_FILE: Final = Path("/proc/self/autogroup")
# The kernel's minimum.
SHORT_TIME_SLICE_NS: Final = 100_000
# glibc has no wrapper of `sched_setattr` before version 2.41.
_SCHED_SETATTR_NUMBERS: Final = {"x86_64": 314, "aarch64": 274, "riscv64": 274}
# struct sched_attr: size, policy, flags, niceness, priority, runtime, deadline and period.
_SCHED_ATTR: Final = struct.Struct("IIQiIQQQ")

# Numerical libraries otherwise start one thread per core in every process.
_SINGLE_THREAD_ENVIRONMENT: Final = dict.fromkeys(
    ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "RAYON_NUM_THREADS"), "1"
)

libc = ctypes.CDLL(None, use_errno=True)


def build_child_environment() -> dict[str, str]:
    """Return the environment of a Python child: this process's import path, and single-threaded libraries."""
    return os.environ | _SINGLE_THREAD_ENVIRONMENT | {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))}


def exit_with_parent(parent_pid: int) -> None:
    """Have the kernel kill this process, even while it is stopped, when the thread that started it exits."""
    _call_prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        os._exit(1)


def request_real_time_priority(priority: int = 2) -> bool:
    """Let this thread preempt ordinary processes as soon as it wakes. Return whether the user's limits permit that.

    A `priority` of 0 makes it an ordinary thread again.
    """
    policy = os.SCHED_RR if priority else os.SCHED_OTHER
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, policy | os.SCHED_RESET_ON_FORK, os.sched_param(priority))
        return True
    return False


def request_short_time_slice() -> None:
    """Let this thread preempt those with the default time slice when it wakes, within its fair share of the CPU.

    This needs no privilege. It has no effect before Linux 6.12, or on an architecture without a known call number.
    """
    if (call_number := _SCHED_SETATTR_NUMBERS.get(os.uname().machine)) is not None:
        policy, flags, niceness = os.sched_getscheduler(0) & ~os.SCHED_RESET_ON_FORK, 0, os.nice(0)
        attributes = _SCHED_ATTR.pack(_SCHED_ATTR.size, policy, flags, niceness, 0, SHORT_TIME_SLICE_NS, 0, 0)
        libc.syscall(ctypes.c_long(call_number), ctypes.c_long(0), attributes, ctypes.c_long(0))


def release_free_memory() -> None:
    """Return the free pages inside glibc's heap to the kernel. `free` returns only those at the heap's end."""
    if hasattr(libc, "malloc_trim"):
        libc.malloc_trim(ctypes.c_size_t(0))


def can_set_session_niceness() -> bool:
    """Return whether this process leads a session, and the kernel can share the CPU by session."""
    return os.getsid(0) == os.getpid() and _AUTOGROUP_FILE.exists()


def set_session_niceness(niceness: int) -> bool:
    """Set the CPU share of the session that this process leads. Return whether the kernel accepted it."""
    if can_set_session_niceness():
        with contextlib.suppress(OSError):
            _AUTOGROUP_FILE.write_bytes(b"%d" % niceness)
            return True
    return False


def read_cpu_time_s(pid: int) -> float:
    """Return the CPU time of all threads of the process, or 0 if it is gone."""
    try:
        # The ID that clock_getcpuclockid(3) returns.
        return time.clock_gettime(~pid << 3 | 2)
    except OSError:
        return 0.0


def read_process_state(pid: int) -> str:
    """Return the state letter of proc(5), such as R for runnable or T for stopped, or X if the process is gone."""
    try:
        return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2][:1].decode()
    except (FileNotFoundError, ProcessLookupError):
        return "X"


def adopt_orphans() -> None:
    """Become the parent of every descendant whose own parent exits, so that this process can wait for it."""
    _call_prctl(_PR_SET_CHILD_SUBREAPER, 1)


def _call_prctl(option: int, value: int) -> None:
    if libc.prctl(option, *map(ctypes.c_ulong, (value, 0, 0, 0))) != 0:
        raise OSError(ctypes.get_errno(), f"prctl option {option} failed")
