"""Measures how long users of the Python client wait, in a process that the recorders cannot delay."""

import contextlib
import multiprocessing
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from qlease.client.client import Client

BELL_SOURCE = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[2]; creg c[2]; x q[0]; cx q[0], q[1]; measure q -> c;'
# Each `t` waits for a correction, so a result follows every few tens of milliseconds.
CHAIN_SOURCE = "qreg q[2];" + "cx q[0], q[1]; t q[1];" * 600
ADMISSION_TIMEOUT_S = 120
MIN_RECORDED_WAIT_S = 0.02


class Wait(NamedTuple):
    """The time between two results of a running program on `link`, or with None from a submission to its counts."""

    link: tuple[int, int] | None
    start: float
    end: float


def follow_chains(client, link, stop_event):
    waits = []
    while not stop_event.is_set():
        job = client.submit(CHAIN_SOURCE, partition=link, pinned=True, shots=0, admission_timeout_s=ADMISSION_TIMEOUT_S)
        previous_at = None
        for _ in job.stream_results():
            now = time.time()
            if previous_at and now - previous_at > MIN_RECORDED_WAIT_S:
                waits.append(Wait(link, previous_at, now))
            previous_at = now
            if stop_event.is_set():
                job.cancel()
                break
    return waits


def run_bell_circuits(client, stop_event):
    waits = []
    while not stop_event.wait(0.05):
        started_at = time.time()
        job = client.submit(BELL_SOURCE, shots=8, ideal=True, partition=[0, 1], admission_timeout_s=ADMISSION_TIMEOUT_S)
        assert job.result().counts == {"11": 8}, job.id
        waits.append(Wait(None, started_at, time.time()))
    return waits


def run_probes(urls, admin_token, links, stop_event, connection):
    """Each probe has its own user, so that no fair share suspends it. They begin on different gateways."""
    with contextlib.ExitStack() as stack:
        admin = stack.enter_context(Client(urls, admin_token))
        tokens = [admin.create_user(f"probe-{uuid.uuid4().hex[:8]}") for _ in range(len(links) + 1)]
        rotations = (urls[index % len(urls) :] + urls[: index % len(urls)] for index in range(len(tokens)))
        bell_client, *clients = map(stack.enter_context, map(Client, rotations, tokens))
        executor = stack.enter_context(ThreadPoolExecutor(len(tokens)))
        futures = [executor.submit(follow_chains, *pair, stop_event) for pair in zip(clients, links, strict=True)]
        futures.append(executor.submit(run_bell_circuits, bell_client, stop_event))
        connection.send([wait for future in futures for wait in future.result()])


@contextlib.contextmanager
def measure_waits(urls, admin_token, links):
    """Yield a list that has every `Wait` once the block has ended. One program at a time runs on each of `links`."""
    context, waits = multiprocessing.get_context("spawn"), []
    stop_event, (receiver, sender) = context.Event(), context.Pipe(duplex=False)
    process = context.Process(target=run_probes, args=(urls, admin_token, links, stop_event, sender))
    process.start()
    sender.close()
    try:
        yield waits
        stop_event.set()
        waits += receiver.recv()
    finally:
        process.kill()
        process.join()


def list_longest_waits_s(waits):
    """Return the longest duration on each link, in ascending order."""
    durations = {}
    for link, start, end in waits:
        durations[link] = max(durations.get(link, 0), end - start)
    return sorted(durations.values())
