"""A replica's part in the archive. Any replica verifies objects; the leader also reads, moves and deletes programs."""

import contextlib
import threading
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Final, NamedTuple, TypeVar

from qlease.ledger.archive.archiver import Archiver
from qlease.ledger.archive.earlier_deletions import UncheckedProgramError
from qlease.ledger.archive.fetcher import Fetcher
from qlease.ledger.archive.ownership import Ownership
from qlease.ledger.archive.reader import ArchiveReader, CacheMissError, StoreOpener, refuse_store
from qlease.ledger.archive.registry import Instance, derive_instance_id
from qlease.ledger.archive.uploads import StoreAccess
from qlease.ledger.archive.verification import ObjectVerifier
from qlease.ledger.leader.deletion import ProgramDeleter
from qlease.ledger.leader.queries import merge_statuses
from qlease.ledger.leader.tasks import TaskRunner
from qlease.ledger.state.access import find_caller_error
from qlease.ledger.state.machine import LedgerState
from qlease.model.errors import ConflictError, InvalidInputError, QleaseError
from qlease.model.program import ProgramStatus
from qlease.protocol.layout import get_group_name
from qlease.protocol.ledger_api import Caller
from qlease.protocol.node import Environment
from qlease.protocol.versions import RELEASE_0_8_VERSION
from qlease.raft.replica import Replica
from qlease.raft.service import fail_on_error
from qlease.runtime.rpc.requests import Reply
from qlease.storage.job_queue import Executor
from qlease.storage.object_store import ObjectStore

_PROBE_PREFIX: Final = "probe"

T = TypeVar("T")
Callback = Callable[[], None]
_Miss = CacheMissError | UncheckedProgramError


class ArchiveDriver(NamedTuple):
    """The I/O that a process gives to the archive. `executor` must run its jobs concurrently.

    All copies of a cluster have its `cluster_id`. `directory_id` differs in a copy of the data directory, and is equal
    for all replicas of a shard. `directory_time_us` is as in `Instance`. `copied_us` is the Unix time at which this
    replica last found that its directory was copied or its machine cloned, or 0.
    """

    open_store: StoreOpener
    executor: Executor
    cluster_id: str = ""
    directory_id: str = ""
    directory_time_us: int = 0
    copied_us: int = 0


def build_thread_executor(call_soon_threadsafe: Callable[[Callback], object]) -> Executor:
    """Each job has a thread of its own, so that a store that hangs delays neither another job nor the exit."""

    def run_job(job: Callback, on_done: Callback) -> None:
        job()
        with contextlib.suppress(RuntimeError):  # The event loop has closed.
            call_soon_threadsafe(on_done)

    return lambda job, on_done: threading.Thread(target=run_job, args=(job, on_done), daemon=True).start()


def _run_inline(job: Callback, on_done: Callback) -> None:
    job()
    on_done()


class _RetryingReply(Reply):
    """Passes an error of the type `_Miss` to `handle_miss` instead of the caller."""

    __slots__ = ("_handle_miss",)

    def __init__(self, environment: Environment, reply: Reply, handle_miss: Callable[[_Miss], None]) -> None:
        super().__init__(environment, reply.sender, reply.request_id)
        self.proxy, self._handle_miss = reply.proxy, handle_miss

    def fail(self, error: QleaseError) -> None:
        if isinstance(error, _Miss):
            self._handle_miss(error)
        else:
            super().fail(error)


class ArchiveService:
    """The process sets `driver` before the replica runs."""

    def __init__(self, replica: Replica, state: LedgerState) -> None:
        self.driver = ArchiveDriver(refuse_store, _run_inline)
        self.reader = ArchiveReader(state, self._open_store, is_blocking=False, get_instance=self._build_instance)
        self.verifier = ObjectVerifier(replica, self._open_store, self._submit_job)
        self._fetcher = Fetcher(self.reader, self._submit_job)
        self._replica = replica
        self._state = state
        self._copy_time_us = 0

    def start_term(self) -> "ArchiveLeader":
        lineage = self.reader.rows.find_lineage() if self._state.record.archive_revision else None
        self._copy_time_us = 0 if lineage is None else lineage.copy_time_us
        copied_us = self.driver.copied_us
        may_roll_back = self._state.layout.protocol_version < RELEASE_0_8_VERSION
        if lineage is not None and may_roll_back and not self.driver.directory_id:
            # A host that only 0.7.0 had run when the instance began had no `location.json` to reveal a copy since then.
            copied_us = max(copied_us, self.driver.directory_time_us)
        if copied_us > self._copy_time_us:
            # The other replicas of a copy have started by now, so none of them begins yet another instance.
            self._copy_time_us = max(copied_us, self._replica.environment.read_wall_clock() // 1000)
        access = StoreAccess(TaskRunner(self._replica), self._open_store, self._submit_job, self.verifier)
        ownership = Ownership(access, self._state, self.reader.rows, self._build_instance(), self._begin_copy)
        return ArchiveLeader(access, self._state, self.reader, self._fetcher, ownership)

    def _begin_copy(self) -> Instance:
        self._copy_time_us = max(self._copy_time_us + 1, self._replica.environment.read_wall_clock() // 1000)
        return self._build_instance()

    def _build_instance(self) -> Instance:
        superblock, driver = self._replica.storage.superblock, self.driver
        group = get_group_name(self._replica.name)
        directory_id = driver.directory_id + (f"@{self._copy_time_us}" if self._copy_time_us else "")
        instance_id = derive_instance_id(group, superblock.history_id, driver.cluster_id, directory_id)
        is_restored = bool(superblock.restored_member_ids or superblock.first_log_index or self._copy_time_us)
        return Instance(
            driver.cluster_id,
            group,
            instance_id,
            is_restored,
            driver.directory_time_us,
            self._copy_time_us,
            has_own_directory_time=driver.directory_time_us > 0 and not driver.directory_id,
        )

    def _open_store(self, url: str) -> ObjectStore:
        return self.driver.open_store(url)

    def _submit_job(self, job: Callback, on_done: Callback) -> None:
        self.driver.executor(job, on_done)


class ArchiveLeader:
    """The archive's work of one term, which ends with `runner`."""

    def __init__(
        self, access: StoreAccess, state: LedgerState, reader: ArchiveReader, fetcher: Fetcher, ownership: Ownership
    ) -> None:
        self.runner = access.runner
        self.deleter = ProgramDeleter(self.runner, state, reader)
        self._ownership = ownership
        self.archiver = Archiver(access, state, reader, fetcher, self.deleter, self._ownership)
        self._access = access
        self._state = state
        self._reader = reader
        self._fetcher = fetcher
        # The sender and the ID of each request that has a task, so that a retransmission starts none.
        self._open_requests: set[tuple[str, int]] = set()

    def handle_request(self, handle: Callable[[Reply], None], reply: Reply) -> None:
        """Call `handle`, and call it again each time that the cache has what it lacked. It must be idempotent."""

        def handle_miss(miss: _Miss) -> None:
            fetch: Callable[[], Awaitable[object]] = self.archiver.deletions.wait_for_check
            if isinstance(miss, CacheMissError):
                fetch = partial(self._fetcher.fetch_values, self.runner, [miss])
            self._start_request(reply, fetch, lambda _: self.handle_request(handle, reply))

        with fail_on_error(retrying_reply := _RetryingReply(self.runner.replica.environment, reply, handle_miss)):
            handle(retrying_reply)

    def send_listing(
        self, reply: Reply, user: str | None, limit: int, before_us: int | None, local: list[ProgramStatus]
    ) -> None:
        """Reply with the newest of `local`, which was read in this step, and of the archived programs."""
        after_us = round(local[-1].submitted_at * 1e6) if local and len(local) >= limit else 0
        if not self._reader.has_programs_since(after_us):
            reply.send(local)
        else:
            self.archiver.deletions.check_program(after_us)
            fetch = partial(self._fetcher.list_statuses, self.runner, user, after_us, before_us, limit)
            self._start_request(reply, fetch, lambda archived: reply.send(merge_statuses(local, archived, limit)))

    def probe_store(self, url: str, reply: Reply) -> None:
        """Reply once each kind of request has succeeded on a small object, and the store has its identity."""

        async def run_probe() -> None:
            try:
                if await self._ownership.is_url_known(url):
                    await self._ownership.load_registry(url)
                else:
                    await self._access.call_store(url, lambda store: store.create_root())
                content = self.runner.replica.environment.random.randbytes(16)
                name = (await self._access.upload_object(url, _PROBE_PREFIX, 0, "probe", content)).name
                await self._access.call_store(url, lambda store: store.list_objects(_PROBE_PREFIX))
                await self._access.call_store(url, lambda store: store.delete_object(f"{_PROBE_PREFIX}/{name}"))
                await self._ownership.accept_store(url)
            except QleaseError as error:
                refusal = InvalidInputError(f"the archive is not changed, because {error.message}")
                refusal.is_state_dependent = True
                raise refusal from None

        self._start_request(reply, run_probe, reply.send)

    def take_over(self, caller: Caller | None, reply: Reply) -> None:
        if (error := find_caller_error(self._state.record, caller)) is not None:
            raise error

        async def claim_bundles() -> None:
            try:
                await self._ownership.take_over(self._state.record.archive_policy.url)
            except QleaseError as error:
                raise ConflictError(f"the take-over is incomplete, because {error.message}") from None

        self._start_request(reply, claim_bundles, reply.send)

    def _start_request(self, reply: Reply, compute: Callable[[], Awaitable[T]], on_done: Callable[[T], None]) -> None:
        async def run_request() -> None:
            with fail_on_error(reply):
                try:
                    result = await compute()
                finally:
                    self._open_requests.remove(key)
                on_done(result)

        if (key := (reply.sender, reply.request_id)) not in self._open_requests:
            self._open_requests.add(key)
            self.runner.start_task(run_request())
