"""The load of a chaos run: users who submit through the public API and record everything that they are told."""

import itertools
import multiprocessing
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from qlease.client.client import Client
from qlease.client.handles import ProgramFailedError
from qlease.client.job import Job
from qlease.model.errors import ProgramRefusedError, QleaseError
from qlease.model.program import derive_program_id
from qlease.runtime.processes.controls import exit_with_parent
from qlease.verify.audit.audit_records import append_records
from qlease.verify.audit.evidence import Violation
from qlease.verify.history import Accepted, Refused, StatusRead, record_pairs, record_results
from qlease.workloads.workload import WorkloadJob

RESULT_BATCH_LINES: Final = 1000
ATTEMPT_TIMEOUT_S: Final = 2.0


class LoadShare(NamedTuple):
    """The jobs of one client process, by idempotency key. `start_time` is on the monotonic clock."""

    jobs: dict[str, WorkloadJob]
    urls: list[str]
    tokens: dict[str, str]
    record_file: Path
    start_time: float
    timeout_s: float


class LoadProcess:
    """Runs one share in a child process. Unlike a pool, it can be stopped whatever state the child is in."""

    def __init__(self, share: LoadShare) -> None:
        context = multiprocessing.get_context("spawn")
        self._receiver, sender = context.Pipe(duplex=False)
        self._process = context.Process(target=_run_child, args=(share, sender, os.getpid()))
        with sender:
            self._process.start()

    def wait(self, deadline: float) -> list[Violation]:
        """Return the child's violations. Not finishing by `deadline`, on the monotonic clock, is one too."""
        if not self._receiver.poll(max(0.0, deadline - time.monotonic())):
            return [Violation("liveness", "the workload", "it did not finish in time after the last fault")]
        try:
            return msgspec.json.decode(self._receiver.recv_bytes(), type=list[Violation])
        except EOFError:
            raise QleaseError(f"client process {self._process.pid} exited without a result") from None

    def close(self) -> None:
        self._process.kill()
        self._process.join()
        self._receiver.close()


def _run_child(share: LoadShare, sender: Connection, parent_pid: int) -> None:
    exit_with_parent(parent_pid)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    sender.send_bytes(msgspec.json.encode(_run_share(share)))


def _run_share(share: LoadShare) -> list[Violation]:
    """Submit each job at its time, follow it to its end, and return what the audit cannot see in the records."""
    futures = []
    with ThreadPoolExecutor(len(share.jobs) + 1) as executor:
        for key, job in share.jobs.items():
            time.sleep(max(0.0, share.start_time + job.at_s - time.monotonic()))
            futures.append(executor.submit(_run_job, share, key, job))
    return [violation for future in futures if (violation := future.result())]


def _run_job(share: LoadShare, key: str, job: WorkloadJob) -> Violation | None:
    program_id = derive_program_id(job.user, key)
    # Status reads go to another gateway than the stream, to test that no gateway returns less than another did.
    with _connect(share, job.user) as client, _connect(share, job.user) as observer:
        try:
            handle = client.submit(job.submission, idempotency_key=key)
        except ProgramRefusedError as error:
            append_records(share.record_file, [Refused(program_id, error.message)])
            return None
        except QleaseError as error:
            return Violation("liveness", f"program {program_id}", f"its submission failed: {error.message}")
        append_records(
            share.record_file, [Accepted(handle.id, job.expected), StatusRead(handle.id, handle.last_status)]
        )
        try:
            _follow_job(share, handle, observer.get_job(handle.id))
        except ProgramFailedError as error:
            return Violation("P6", f"program {handle.id}", f"it was accepted, but {error.message}")
        except (QleaseError, TimeoutError) as error:
            return Violation("liveness", f"program {handle.id}", str(error))
    return None


def _follow_job(share: LoadShare, job: Job, observed_job: Job) -> None:
    stream, count = job.stream_results(), 0
    while batch := list(itertools.islice(stream, RESULT_BATCH_LINES)):
        append_records(share.record_file, [record_results(job.id, count, batch)])
        count += len(batch)
        append_records(share.record_file, [StatusRead(job.id, observed_job.get_status(), count)])
    status = job.result(share.timeout_s)
    append_records(share.record_file, [StatusRead(job.id, status, count), record_pairs(job.id, job.list_pairs())])


def _connect(share: LoadShare, user: str) -> Client:
    urls = random.sample(share.urls, len(share.urls))
    # Every gateway may be down for a restart when a client sends its first request.
    return Client(
        urls,
        share.tokens[user],
        attempt_timeout_s=ATTEMPT_TIMEOUT_S,
        retry_timeout_s=share.timeout_s,
        first_contact_timeout_s=share.timeout_s,
    )
