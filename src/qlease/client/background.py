"""Calls that their caller may stop waiting for."""

import threading
from collections.abc import Callable, Generator
from concurrent.futures import Future
from contextlib import closing
from queue import SimpleQueue
from typing import TypeVar

T = TypeVar("T")


def start_background_call(function: Callable[[], T]) -> Future[T]:
    """Run `function` in a daemon thread. Unlike an executor's thread, it does not delay the interpreter's exit.

    `function` must not call pyarrow. The exit ends the thread when it next takes the GIL, and that aborts C++ code.
    """
    future: Future[T] = Future()
    future.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            future.set_result(function())
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future


def prefetch_chunks(chunks: Generator[bytes, None, None], stop_event: threading.Event) -> Generator[bytes, None, None]:
    """Start to read `chunks` in the background, until `stop_event` is set. The result yields them, and their error."""
    queue: SimpleQueue[bytes | None] = SimpleQueue()

    def read_chunks() -> None:
        with closing(chunks):
            while not stop_event.is_set() and (chunk := next(chunks, None)) is not None:
                queue.put(chunk)

    def yield_chunks() -> Generator[bytes, None, None]:
        yield from iter(queue.get, None)
        call.result()

    call = start_background_call(read_chunks)
    call.add_done_callback(lambda _: queue.put(None))
    return yield_chunks()
