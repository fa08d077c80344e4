"""The target of the pool tests. The payload selects the behavior."""

import os
import time

from qlease.model.errors import OverloadedError


def run_job(payload):
    if payload == b"refuse":
        raise OverloadedError("busy", retry_after_s=2)
    if payload == b"crash":
        os._exit(7)
    if payload == b"defect":
        raise KeyError("user text")
    if payload == b"sleep":
        time.sleep(600)
    if payload == b"nap":
        time.sleep(0.3)
    if payload == b"allocate":
        return bytes(bytearray(1 << 30))
    if payload == b"compute":
        # This only reads the niceness. `os.nice(0)` also writes it, which can undo another thread's change.
        niceness, deadline = os.getpriority(os.PRIO_PROCESS, 0), time.monotonic() + 30
        while os.getpriority(os.PRIO_PROCESS, 0) == niceness < 19 and time.monotonic() < deadline:
            pass
    if payload in (b"compute", b"niceness"):
        return b"%d" % os.getpriority(os.PRIO_PROCESS, 0)
    print("standard output must not reach the parent's pipe")
    return b"%d" % os.getpid() if payload == b"pid" else payload
