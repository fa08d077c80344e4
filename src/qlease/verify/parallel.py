"""A pool of child processes for seeds and audits."""

import contextlib
import multiprocessing
import os
import pickle
import signal
import threading
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from functools import partial
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from typing import Any, TypeVar

from qlease.runtime.processes.controls import build_child_environment, exit_with_parent

# A running cluster on the same machine has deadlines, and this work has none.
NICENESS = 10

T = TypeVar("T")


class _InlineExecutor(Executor):
    """Runs each call in `submit`, so that Ctrl-C interrupts it."""

    def submit(self, function: Callable[..., T], /, *arguments: Any, **options: Any) -> Future[T]:
        future: Future[T] = Future()
        try:
            future.set_result(function(*arguments, **options))
        except Exception as error:
            future.set_exception(error)
        return future


class _ChildExecutor(ThreadPoolExecutor):
    """Each thread forwards its calls to its own child, over a pipe that ends when that child exits.

    The children of `ProcessPoolExecutor` share one pipe. If one is killed while it writes, `shutdown` never returns.
    """

    def __init__(self, process_count: int, niceness: int) -> None:
        super().__init__(process_count)
        self._niceness = niceness
        self._children: dict[int, tuple[BaseProcess, Connection]] = {}
        self._children_lock = threading.Lock()
        self._is_closed = False

    def submit(self, function: Callable[..., T], /, *arguments: Any, **options: Any) -> Future[T]:
        return super().submit(self._forward_call, partial(function, *arguments, **options))

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        """End the running calls too."""
        super().shutdown(wait=False, cancel_futures=True)
        with self._children_lock:
            self._is_closed = True
        for process, _ in self._children.values():
            process.kill()
        super().shutdown()
        for process, connection in self._children.values():
            process.join()
            connection.close()

    def _forward_call(self, call: Callable[[], T]) -> Any:
        process, connection = self._ensure_child()
        try:
            connection.send(call)
            value, error = connection.recv()
        except (EOFError, OSError):
            process.join()
            raise ChildProcessError(f"child process {process.pid} exited with status {process.exitcode}") from None
        if error is not None:
            raise error
        return value

    def _ensure_child(self) -> tuple[BaseProcess, Connection]:
        with self._children_lock:
            if self._is_closed:
                raise ChildProcessError("the executor has been shut down")
            if (thread := threading.get_ident()) not in self._children:
                context = multiprocessing.get_context("spawn")
                connection, child_connection = context.Pipe()
                process = context.Process(target=_serve_calls, args=(child_connection, os.getpid(), self._niceness))
                with contextlib.closing(child_connection):
                    process.start()
                self._children[thread] = process, connection
            return self._children[thread]


def _serve_calls(connection: Connection, parent_pid: int, niceness: int) -> None:
    exit_with_parent(parent_pid)
    os.environ.update(build_child_environment())
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    os.nice(niceness)
    with contextlib.suppress(EOFError, BrokenPipeError):
        while True:
            message = connection.recv_bytes()
            try:
                connection.send((pickle.loads(message)(), None))
            except Exception as error:
                error.add_note(f"In the child process:\n{traceback.format_exc()}")
                connection.send((None, error))


@contextlib.contextmanager
def open_executor(process_count: int, niceness: int = NICENESS) -> Iterator[Executor]:
    """Yield an executor with `process_count` children, which end with the block. For 1 it works in this thread."""
    with _ChildExecutor(process_count, niceness) if process_count > 1 else _InlineExecutor() as executor:
        yield executor
