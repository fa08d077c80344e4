"""Runs a command while SeaweedFS serves an empty bucket on loopback: with_s3_server.py PATH_OF_WEED COMMAND..."""

import contextlib
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

HOST = "127.0.0.1"
BUCKET, KEY_ID, SECRET = "qlease-test", "qlease-test-key-id", "qlease-test-secret"
PORT_OPTIONS = [f"{role}.port{suffix}" for role in ("master", "volume", "filer", "s3") for suffix in ("", ".grpc")]
START_TIMEOUT_S = 180


def choose_ports() -> dict[str, int]:
    with contextlib.ExitStack() as stack:
        return {name: stack.enter_context(socket.create_server((HOST, 0))).getsockname()[1] for name in PORT_OPTIONS}


def wait_until_writable(server: subprocess.Popen, ports: dict[str, int]) -> None:
    """Store a file through the filer, which creates the bucket and its first volume."""
    opener, deadline = urllib.request.build_opener(urllib.request.ProxyHandler({})), time.monotonic() + START_TIMEOUT_S
    request = urllib.request.Request(f"http://{HOST}:{ports['filer.port']}/buckets/{BUCKET}/ready", b"1", method="PUT")
    while server.poll() is None and time.monotonic() < deadline:
        with contextlib.suppress(OSError), socket.create_connection((HOST, ports["s3.port"])), opener.open(request):
            return
        time.sleep(0.2)
    raise TimeoutError("SeaweedFS has not started")


def main() -> int:
    weed_path, *command = sys.argv[1:]
    ports = choose_ports()
    with tempfile.TemporaryDirectory() as directory, open(log_path := Path(directory, "log"), "wb") as log:
        credentials = {"accessKey": KEY_ID, "secretKey": SECRET}
        identity = {"name": "test", "credentials": [credentials], "actions": ["Admin", "Read", "Write", "List"]}
        Path(directory, "s3.json").write_text(json.dumps({"identities": [identity]}))
        options = ports | {
            "ip": HOST,
            "ip.bind": HOST,
            "dir": directory,
            "master.telemetry": "false",
            "master.volumeSizeLimitMB": 1024,
            "volume.max": 64,
            "volume.minFreeSpace": "0",
            "volume.preStopSeconds": 0,
            "s3": "true",
            "s3.config": "s3.json",
            "s3.port.iceberg": 0,
        }
        arguments = [os.path.abspath(weed_path), "server", *(f"-{name}={value}" for name, value in options.items())]
        with subprocess.Popen(arguments, cwd=directory, stdout=log, stderr=log) as server:
            try:
                wait_until_writable(server, ports)
                settings = {"endpoint": f"http://{HOST}:{ports['s3.port']}", "bucket": BUCKET, **credentials}
                return subprocess.call(command, env=os.environ | {"QLEASE_TEST_S3": json.dumps(settings)})
            except TimeoutError:
                print(log_path.read_text(), file=sys.stderr)
                raise
            finally:
                server.kill()


if __name__ == "__main__":
    sys.exit(main())
