import asyncio
import os
import time

import psutil
import pytest
import uvloop

from qlease.model.errors import LimitExceededError, OverloadedError, QleaseError, UnavailableError
from qlease.runtime.processes import pool as pool_module
from qlease.runtime.processes import running_time
from qlease.runtime.processes.pool import ChildExitedError, JobTimeoutError, ProcessPool
from qlease.runtime.processes.pool_child import LONG_JOB_NICENESS

pytestmark = pytest.mark.cluster


def run_with_pool(exercise_pool):
    async def run_scenario():
        pool = ProcessPool("tests.runtime.pool_jobs:run_job", 1, memory_limit_bytes=256 << 20)
        await pool.start()
        try:
            await exercise_pool(pool)
        finally:
            await pool.close()

    uvloop.run(run_scenario())


def test_results_and_errors_come_from_one_low_priority_child():
    async def exercise_pool(pool):
        pid = await pool.run(b"pid", 60)
        assert psutil.Process(int(pid)).nice() == min(19, os.nice(0) + 12)
        payloads = [b"", b"a", bytes(10 << 20)]
        assert await asyncio.gather(*(pool.run(payload, 60) for payload in payloads)) == payloads
        with pytest.raises(OverloadedError, match="busy") as raised:
            await pool.run(b"refuse", 60)
        assert raised.value.retry_after_s == 2
        assert await pool.run(b"pid", 60) == pid

    run_with_pool(exercise_pool)


@pytest.mark.parametrize(
    ("payload", "timeout_s", "error_type", "message"),
    [
        (b"crash", 60, ChildExitedError, "status 7"),
        (b"defect", 60, QleaseError, "failed with KeyError$"),
        (b"sleep", 0.05, JobTimeoutError, "time limit of 0.05 s"),
        (b"allocate", 60, LimitExceededError, "256 MiB"),
    ],
)
def test_failed_child_is_replaced(payload, timeout_s, error_type, message):
    async def exercise_pool(pool):
        pid = await pool.run(b"pid", 60)
        with pytest.raises(error_type, match=message):
            await pool.run(payload, timeout_s)
        assert await pool.run(b"pid", 60) != pid
        assert not psutil.pid_exists(int(pid))

    run_with_pool(exercise_pool)


def test_cancellation_kills_the_job_and_close_fails_the_rest():
    async def exercise_pool(pool):
        jobs = [asyncio.create_task(pool.run(payload, 600)) for payload in (b"sleep", b"pid", b"sleep", b"pid")]
        await asyncio.sleep(0.05)
        jobs[0].cancel()
        pid = int(await jobs[1])
        await pool.close()
        for job in jobs[2:]:
            with pytest.raises(UnavailableError):
                await job
        assert not psutil.pid_exists(pid)

    run_with_pool(exercise_pool)


def test_a_long_job_continues_at_a_lower_priority_and_the_next_job_does_not_inherit_it():
    async def exercise_pool(pool):
        pid, niceness = await pool.run(b"pid", 60), int(await pool.run(b"niceness", 60))
        for _ in range(2):
            assert int(await pool.run(b"compute", 60)) == min(niceness + LONG_JOB_NICENESS, 19)
            assert int(await pool.run(b"niceness", 60)) == niceness
        assert await pool.run(b"pid", 60) == pid

    run_with_pool(exercise_pool)


def test_children_are_forks_of_one_server_which_is_replaced_when_it_dies():
    async def find_server(pool):
        return psutil.Process(int(await pool.run(b"pid", 60))).parent()

    async def exercise_pool(pool):
        server = await find_server(pool)
        assert server.ppid() == os.getpid()
        descriptor_count = server.num_fds() + psutil.Process().num_fds()
        for _ in range(10):
            with pytest.raises(ChildExitedError):
                await pool.run(b"crash", 60)
        assert await find_server(pool) == server
        assert server.num_fds() + psutil.Process().num_fds() < descriptor_count + 5
        job = asyncio.create_task(pool.run(b"sleep", 600))
        await asyncio.sleep(0)
        server.kill()
        with pytest.raises(ChildExitedError, match="status -9"):
            await job
        assert await find_server(pool) != server

    run_with_pool(exercise_pool)


def test_target_that_cannot_be_imported_fails_the_start():
    with pytest.raises(ChildExitedError, match="status 1"):
        uvloop.run(ProcessPool("tests.runtime.missing:run_job", 2).start())


def test_stopped_child_and_stopped_fork_server_are_continued():
    async def exercise_pool(pool):
        child = psutil.Process(int(await pool.run(b"pid", 60)))
        child.suspend()
        assert await pool.run(b"pid", 20) == b"%d" % child.pid
        (server := child.parent()).suspend()
        async with asyncio.timeout(20):
            with pytest.raises(ChildExitedError, match="status 7"):
                await pool.run(b"crash", 60)
            assert psutil.Process(int(await pool.run(b"pid", 60))).parent() == server

    run_with_pool(exercise_pool)


def test_fork_server_that_cannot_be_continued_is_replaced(monkeypatch):
    async def exercise_pool(pool):
        (server := psutil.Process(int(await pool.run(b"pid", 60))).parent()).suspend()
        monkeypatch.setattr(pool_module, "SERVER_TIMEOUT_S", 0.5)
        monkeypatch.setattr(pool_module, "_continue_process", lambda pid: "D" if pid == server.pid else "R")
        async with asyncio.timeout(60):
            with pytest.raises(ChildExitedError, match="hung"):
                await pool.run(b"crash", 60)
            assert psutil.Process(int(await pool.run(b"pid", 60))).parent() != server

    run_with_pool(exercise_pool)


def test_pause_is_not_running_time(monkeypatch):
    async def exercise_pool(pool):
        child = psutil.Process(int(await pool.run(b"pid", 60)))
        child.suspend()
        job = asyncio.create_task(pool.run(b"nap", 3))
        await asyncio.sleep(0)
        time.sleep(3.5)
        child.resume()
        assert await job == b"nap"

    monkeypatch.setattr(running_time, "MAX_STEP_S", 0.25)
    run_with_pool(exercise_pool)


def test_jobs_fail_while_no_child_can_start_and_run_afterwards(monkeypatch):
    async def fail_fork(*_arguments):
        raise OSError("no memory")

    async def exercise_pool(pool):
        monkeypatch.setattr(pool_module, "RESPAWN_DELAY_S", 0.01)
        async with asyncio.timeout(60):
            with monkeypatch.context() as patch:
                patch.setattr(pool_module.ForkServer, "request_fork", fail_fork)
                with pytest.raises(ChildExitedError):
                    await pool.run(b"crash", 60)
                with pytest.raises(UnavailableError, match="cannot start a process"):
                    await pool.run(b"a", 60)
            assert await pool.run(b"a", 60) == b"a"

    run_with_pool(exercise_pool)


def test_only_the_cpu_time_of_a_running_job_makes_it_long():
    async def exercise_pool(pool):
        job = asyncio.create_task(pool.run(b"compute", 60))
        while not pool.count_long_jobs(0.01):
            assert not job.done()
            await asyncio.sleep(0.001)
        await job
        assert pool.count_long_jobs(0.01) == 0

    run_with_pool(exercise_pool)


def test_defect_is_an_outage_once_another_release_is_installed(monkeypatch):
    async def exercise_pool(pool):
        with pytest.raises(UnavailableError, match="restart this node"):
            await pool.run(b"defect", 30)
        with pytest.raises(OverloadedError):
            await pool.run(b"refuse", 30)

    monkeypatch.setattr(pool_module, "_loaded_installation_time_ns", 0, raising=False)
    run_with_pool(exercise_pool)
