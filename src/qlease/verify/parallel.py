"""A pool of child processes for seeds and audits."""

import multiprocessing
import os
import signal
from collections.abc import Iterator
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager

from qlease.runtime.processes.controls import build_child_environment, exit_with_parent

# A running cluster on the same machine has deadlines, and this work has none.
NICENESS = 10


def _prepare_child(parent_pid: int, niceness: int) -> None:
    exit_with_parent(parent_pid)
    os.environ.update(build_child_environment())
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    os.nice(niceness)


@contextmanager
def open_executor(process_count: int, niceness: int = NICENESS) -> Iterator[Executor]:
    """Yield an executor with `process_count` children. For a count of 1 it works in this process."""
    executor: Executor = ThreadPoolExecutor(1)
    if process_count > 1:
        context = multiprocessing.get_context("spawn")
        executor = ProcessPoolExecutor(process_count, context, _prepare_child, (os.getpid(), niceness))
    try:
        yield executor
    finally:
        executor.shutdown(cancel_futures=True)
