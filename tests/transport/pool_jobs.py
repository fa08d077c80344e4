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
    if payload == b"allocate":
        return bytes(bytearray(1 << 30))
    print("standard output must not reach the parent's pipe")
    return b"%d" % os.getpid() if payload == b"pid" else payload
