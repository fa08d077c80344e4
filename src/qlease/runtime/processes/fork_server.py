"""The process that imports a pool's target once and forks each of its children.

A new interpreter needs half a second of CPU time for its imports, which is seconds on a saturated host. A fork needs
milliseconds, so no job waits for a process that another job holds. Each request on standard input carries two sockets:
one for the child's jobs, and one on which this process reports the child's exit status.
"""

import contextlib
import gc
import importlib
import os
import resource
import signal
import socket
import sys
import traceback
from collections.abc import Callable
from typing import NoReturn

import msgspec

from qlease.runtime.processes.controls import exit_with_parent
from qlease.runtime.processes.pool_child import ChildOptions, serve_jobs


def serve_forks(options: ChildOptions) -> None:
    """Fork a child for each request, until standard input closes."""
    exit_with_parent(options.parent_pid)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    os.dup2(2, 1)
    os.nice(options.niceness)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    module_name, _, function_name = options.target.partition(":")
    function = getattr(importlib.import_module(module_name), function_name)
    # A collection in a child would otherwise copy every shared page.
    gc.freeze()
    requests, server_pid = socket.socket(fileno=0), os.getpid()
    status_descriptors: dict[int, int] = {}
    signal.signal(signal.SIGCHLD, lambda *_: _report_exits(status_descriptors))
    while descriptors := socket.recv_fds(requests, 1, 2)[1]:
        job_descriptor, status_descriptor = descriptors
        signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGCHLD})
        pid = os.fork()
        status_descriptors[pid] = status_descriptor
        signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGCHLD})
        if not pid:
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            exit_with_parent(server_pid)
            for descriptor in status_descriptors.values():
                os.close(descriptor)
            _run_child(function, job_descriptor, options.memory_limit_bytes)
        os.close(job_descriptor)


def _run_child(function: Callable[[bytes], bytes], job_descriptor: int, memory_limit_bytes: int) -> NoReturn:
    try:
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        with contextlib.suppress(ConnectionError):
            serve_jobs(function, socket.socket(fileno=job_descriptor), memory_limit_bytes)
        os._exit(0)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(1)


def _report_exits(status_descriptors: dict[int, int]) -> None:
    with contextlib.suppress(ChildProcessError):
        while (result := os.waitpid(-1, os.WNOHANG))[0]:
            # The target's imports may have started other processes.
            if (descriptor := status_descriptors.pop(result[0], None)) is not None:
                with contextlib.suppress(ConnectionError):
                    os.write(descriptor, b"%d" % os.waitstatus_to_exitcode(result[1]))
                os.close(descriptor)


if __name__ == "__main__":
    serve_forks(msgspec.json.decode(sys.argv[1], type=ChildOptions))
