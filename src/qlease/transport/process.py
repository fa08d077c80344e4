"""Linux process controls shared by nodes and pool children."""

import ctypes
import os
import signal
from typing import Final

_PR_SET_PDEATHSIG: Final = 1

# Numerical libraries otherwise start one thread per core in every process.
SINGLE_THREAD_ENVIRONMENT: Final = dict.fromkeys(
    ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "QULACS_NUM_THREADS", "RAYON_NUM_THREADS"), "1"
)

libc = ctypes.CDLL(None, use_errno=True)


def exit_with_parent(parent_pid: int) -> None:
    """Have the kernel kill this process, even while it is stopped, when the thread that started it exits."""
    if libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0) != 0:
        raise OSError(ctypes.get_errno(), "prctl(PR_SET_PDEATHSIG) failed")
    if os.getppid() != parent_pid:
        os._exit(1)
