"""Runs a `bytes -> bytes` function in low-priority child processes with time and memory limits."""

import asyncio
import contextlib
import logging
import os
import signal
import socket
import sys
from asyncio.subprocess import Process
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Final

import msgspec

from qlease.model.errors import ErrorDetail, LimitExceededError, QleaseError, UnavailableError, build_error
from qlease.runtime.chunks import CHUNK_BYTES, read_exactly, write_message
from qlease.runtime.processes.controls import build_child_environment, read_cpu_time_s, read_process_state
from qlease.runtime.processes.pool_child import HEADER, STATUS_FATAL, STATUS_VALUE, ChildOptions
from qlease.runtime.processes.running_time import limit_running_time

RESPAWN_DELAY_S: Final = 1.0
MAX_START_ATTEMPT_COUNT: Final = 5
# A fork server that is awaited but not runnable for this long is replaced.
SERVER_TIMEOUT_S: Final = 30.0

logger = logging.getLogger(__name__)


def _read_installation_time_ns() -> int | None:
    """An installation writes every file of the package anew."""
    with contextlib.suppress(OSError):
        return Path(__file__).stat().st_mtime_ns
    return None


_loaded_installation_time_ns = _read_installation_time_ns()


class JobTimeoutError(LimitExceededError):
    """A job ran for longer than its `timeout_s`."""


class ChildExitedError(UnavailableError):
    """A child process crashed or was killed before it responded, or failed for a reason that is not the job's."""


class ChildStartError(Exception):
    """No child started in `MAX_START_ATTEMPT_COUNT` attempts. That is the host's failure, and not a job's."""


class ForkServer:
    """The parent's handle of a `fork_server` process, which starts on demand. `target` is `package.module:function`."""

    def __init__(self, target: str, memory_limit_bytes: int, niceness: int) -> None:
        self.options = ChildOptions(target, memory_limit_bytes, niceness, os.getpid())
        self._running: tuple[Process, socket.socket] | None = None
        self._lock = asyncio.Lock()

    async def request_fork(self, job_socket: socket.socket, status_socket: socket.socket) -> Process:
        """Return the server process that will be the child's parent."""
        async with self._lock:
            if self._running is None or self._running[0].returncode is not None:
                await self.close()
                self._running = await self._start_server()
        process, requests = self._running
        socket.send_fds(requests, [b"\0"], [job_socket.fileno(), status_socket.fileno()])
        return process

    @contextlib.asynccontextmanager
    async def await_server(self, process: Process) -> AsyncIterator[None]:
        """Bound a wait for the server `process`: continue it if it is stopped, and kill it if it hangs."""

        def check_server() -> bool:
            return process.returncode is not None or _continue_process(process.pid) != "R"

        try:
            async with limit_running_time(SERVER_TIMEOUT_S, check_server):
                yield
        except TimeoutError:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            raise ChildExitedError(f"the fork server of {self.options.target} hung and was killed") from None

    async def close(self) -> None:
        """Kill the server. The kernel then kills its children."""
        if self._running is not None:
            (process, requests), self._running = self._running, None
            requests.close()
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()

    async def _start_server(self) -> tuple[Process, socket.socket]:
        arguments = ("-P", "-m", "qlease.runtime.processes.fork_server", msgspec.json.encode(self.options).decode())
        requests, server_end = socket.socketpair()
        with requests, server_end:
            process = await asyncio.create_subprocess_exec(
                sys.executable, *arguments, stdin=server_end.fileno(), env=build_child_environment()
            )
            requests.setblocking(False)
            return process, requests.dup()


class PoolProcess:
    """One child, which runs one job at a time."""

    def __init__(self, server: ForkServer) -> None:
        self._server = server
        self._cleanup = contextlib.ExitStack()
        self._pid: int | None = None
        self._is_idle = False
        self._is_suspended = False
        self._start_cpu_s = 0.0

    @property
    def is_ready(self) -> bool:
        """Whether the child can take a job. It cannot after a crash, a timeout or a cancellation."""
        return self._is_idle and not (self._reader.at_eof() or self._writer.is_closing())

    async def start(self) -> None:
        """Return when the child is ready."""
        with contextlib.ExitStack() as cleanup:
            with contextlib.ExitStack() as child_ends:
                self._reader, self._writer, job_socket = await _open_stream(cleanup, child_ends)
                status_reader, _, status_socket = await _open_stream(cleanup, child_ends)
                self._parent = await self._server.request_fork(job_socket, status_socket)
            self._exit = asyncio.create_task(_read_exit_status(status_reader, self._parent))
            cleanup.callback(self._exit.cancel)
            async with self._server.await_server(self._parent):
                self._pid, self._is_idle = int((await self._read_response())[1]), True
            self._cleanup = cleanup.pop_all()

    def read_job_cpu_s(self) -> float:
        """Return the CPU time of the present job, or 0 without one."""
        return 0.0 if self._is_idle or self._pid is None else read_cpu_time_s(self._pid) - self._start_cpu_s

    async def run(self, payload: bytes, timeout_s: float | None) -> bytes:
        """Return the target's result, or raise its `QleaseError`, `JobTimeoutError` or `ChildExitedError`.

        `timeout_s` excludes pauses. A child that another process has stopped is continued.
        """
        self._is_idle, self._start_cpu_s = False, read_cpu_time_s(self._pid) if self._pid else 0.0
        try:
            async with limit_running_time(timeout_s, self._check_child):
                # If the child has exited, reading the response reports its status.
                with contextlib.suppress(ConnectionError):
                    await write_message(self._writer, HEADER.pack(STATUS_VALUE, len(payload)), payload)
                status, body = await self._read_response()
        except TimeoutError:
            raise JobTimeoutError(f"the job exceeded its time limit of {timeout_s:g} s") from None
        self._is_idle = status != STATUS_FATAL
        if status != STATUS_VALUE:
            error = build_error(msgspec.msgpack.decode(body, type=ErrorDetail))
            # A child imports from the installed files, and may thus mix two releases.
            if type(error) is QleaseError and _read_installation_time_ns() != _loaded_installation_time_ns:
                raise ChildExitedError(f"{error.message} after the package was reinstalled; restart this node")
            raise error
        return body

    def send_signal(self, signal_number: int) -> None:
        if signal_number in (signal.SIGSTOP, signal.SIGCONT):
            self._is_suspended = signal_number == signal.SIGSTOP
        if self._pid is not None and not self._exit.done():
            with contextlib.suppress(ProcessLookupError):
                os.kill(self._pid, signal_number)

    async def close(self) -> None:
        """Kill the child, and return when it has exited."""
        with self._cleanup:
            if self._pid is not None:
                self.send_signal(signal.SIGKILL)
                with contextlib.suppress(ChildExitedError):
                    await self._wait_for_exit()

    def _check_child(self) -> bool:
        if self._is_suspended or self._pid is None or self._exit.done():
            return not self._is_suspended
        return _continue_process(self._pid) != "T"

    async def _wait_for_exit(self) -> int:
        async with self._server.await_server(self._parent):
            return await asyncio.shield(self._exit)

    async def _read_response(self) -> tuple[int, bytes]:
        try:
            status, size = HEADER.unpack(await self._reader.readexactly(HEADER.size))
            return status, await read_exactly(self._reader, size)
        except (asyncio.IncompleteReadError, ConnectionError):
            target, exit_status = self._server.options.target, await self._wait_for_exit()
            raise ChildExitedError(f"the process of {target} exited with status {exit_status}") from None


def _continue_process(pid: int) -> str:
    """Continue the process if it is stopped, and return its state before that."""
    if (state := read_process_state(pid)) == "T":
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)
    return state


async def _open_stream(
    cleanup: contextlib.ExitStack, child_ends: contextlib.ExitStack
) -> tuple[asyncio.StreamReader, asyncio.StreamWriter, socket.socket]:
    """Return both ends of a socket pair. `cleanup` closes the stream, and `child_ends` the socket."""
    own_end, child_end = socket.socketpair()
    child_ends.enter_context(child_end)
    # If this call is cancelled, uvloop closes the descriptor without detaching it from `own_end`.
    opening = asyncio.create_task(asyncio.open_unix_connection(sock=own_end, limit=CHUNK_BYTES))
    cleanup.callback(opening.add_done_callback, _close_stream)
    return *await asyncio.shield(opening), child_end


def _close_stream(opening: asyncio.Task[tuple[asyncio.StreamReader, asyncio.StreamWriter]]) -> None:
    if not opening.cancelled():
        opening.result()[1].transport.abort()


async def _read_exit_status(reader: asyncio.StreamReader, parent: Process) -> int:
    """Return a child's exit status, or that of its `parent` if the child ended with it."""
    return int(await reader.read() or await parent.wait())


async def start_process(create_process: Callable[[], PoolProcess]) -> PoolProcess:
    """Return a ready child, or raise `ChildStartError`."""
    for _ in range(MAX_START_ATTEMPT_COUNT):
        process = create_process()
        try:
            await process.start()
        except (OSError, QleaseError):
            logger.exception("pool child failed to start")
            await asyncio.sleep(RESPAWN_DELAY_S)
        else:
            return process
    raise ChildStartError(f"a pool child failed to start {MAX_START_ATTEMPT_COUNT} times in a row")


class ProcessPool:
    """`target` is `package.module:function`. A child that crashes, times out or is cancelled is replaced."""

    def __init__(self, target: str, process_count: int, memory_limit_bytes: int = 4 << 30, niceness: int = 12) -> None:
        self.process_count = process_count
        self._server = ForkServer(target, memory_limit_bytes, niceness)
        self._children: set[PoolProcess] = set()
        # The waits for a child. They end early if the pool has none and cannot start one.
        self._waits: set[asyncio.Timeout] = set()
        # None marks a closed pool. Each waiter puts it back for the next.
        # The child that ran the last job goes first, because its caches are the most likely to serve the next.
        self._idle_children: asyncio.Queue[PoolProcess | None] = asyncio.LifoQueue()
        self._replacements: set[asyncio.Task[None]] = set()
        self._is_closed = False

    @property
    def has_processes(self) -> bool:
        """Whether a child is running a job or can take one. Idle children that have exited are replaced."""
        idle_count = 0 if self._is_closed else self._idle_children.qsize()
        for child in reversed([self._idle_children.get_nowait() for _ in range(idle_count)]):
            if child is not None and child.is_ready:
                self._idle_children.put_nowait(child)
            else:
                self._schedule_replacement(child)
        return len(self._replacements) < self.process_count

    async def start(self) -> None:
        """Return when every child is ready. Raise `ChildExitedError` if the target cannot be imported."""
        try:
            for _ in range(self.process_count):
                child = PoolProcess(self._server)
                await child.start()
                self._add_child(child)
        except BaseException:
            await self.close()
            raise

    def reserve_processes(self, process_count: int) -> None:
        """Start children in the background until the pool has at least `process_count`."""
        for _ in range(self.process_count, process_count):
            self.process_count += 1
            self._schedule_replacement(None)

    def count_long_jobs(self, min_cpu_s: float) -> int:
        """Return how many running jobs have used `min_cpu_s` of CPU time."""
        return sum(child.read_job_cpu_s() >= min_cpu_s for child in self._children)

    async def run(self, payload: bytes, timeout_s: float | None) -> bytes:
        """Like `PoolProcess.run`. Callers get children in FIFO order, and `timeout_s` excludes that wait."""
        child = await self._acquire_child()
        try:
            return await child.run(payload, timeout_s)
        finally:
            if child.is_ready:
                self._idle_children.put_nowait(child)
            else:
                self._schedule_replacement(child)

    async def close(self) -> None:
        """Kill every child. Running and waiting jobs fail with `UnavailableError`."""
        self._is_closed = True
        self._idle_children.put_nowait(None)
        for task in self._replacements:
            task.cancel()
        await asyncio.gather(*self._replacements, return_exceptions=True)
        await asyncio.gather(*(child.close() for child in self._children))
        await self._server.close()

    async def _acquire_child(self) -> PoolProcess:
        while True:
            child = await self._wait_for_idle_child()
            if child is None or self._is_closed:
                self._idle_children.put_nowait(None)
                raise UnavailableError(f"the pool of {self._server.options.target} is closed")
            if child.is_ready:
                return child
            self._schedule_replacement(child)

    async def _wait_for_idle_child(self) -> PoolProcess | None:
        self._waits.add(wait := asyncio.timeout(None))
        try:
            async with wait:
                return await self._idle_children.get()
        except TimeoutError:
            raise UnavailableError(f"the pool of {self._server.options.target} cannot start a process") from None
        finally:
            self._waits.discard(wait)

    def _add_child(self, child: PoolProcess) -> None:
        self._children.add(child)
        self._idle_children.put_nowait(child)

    def _schedule_replacement(self, child: PoolProcess | None) -> None:
        if not self._is_closed:
            task = asyncio.create_task(self._replace_child(child))
            self._replacements.add(task)
            task.add_done_callback(self._replacements.discard)

    async def _replace_child(self, child: PoolProcess | None) -> None:
        if child is not None:
            await child.close()
            self._children.remove(child)
        while True:
            with contextlib.suppress(ChildStartError):
                self._add_child(await start_process(lambda: PoolProcess(self._server)))
                return
            while self._waits and not self._children:
                self._waits.pop().reschedule(asyncio.get_running_loop().time())
