"""Has release 0.7.0 hide accepted programs, and stores its data directory with what it served.

    python -m tests.migrations.generate_hidden_programs OUTPUT.tar.xz QLEASE

Shard 0 commits a refusal of each key. After shards are added, a request that declares itself the first attempt creates
the program in an added shard, and only the accepting gateway finds it.
"""

import json
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from qlease.model.program import FIRST_ATTEMPT_HEADER
from tests.migrations.generate_history import HEADER, HistoryWriter

STORED_NAMES = ("cluster.json", "cluster-map", "admin.token", "credentials", "nodes", "expected.json")
KEYS = [f"key-{index}" for index in range(6)]
SUBMISSION = {"source": HEADER + "h q[0]; cx q[0], q[1]; cx q[1], q[2]; c = measure q;", "partition": [0, 1, 2]}


def post_submission(http, key, first_headers):
    """Like the Python client, send `first_headers` only until an outcome is unknown."""
    headers = {"Idempotency-Key": key}
    response = http.post("/programs", json=SUBMISSION, headers=headers | first_headers)
    while response.status_code == 503:
        time.sleep(0.2)
        response = http.post("/programs", json=SUBMISSION, headers=headers)
    return response


def hide_programs(writer):
    """Return the programs as the gateway that accepted them served them."""
    writer.send_request("PATCH", "/users/admin", {"max_active_programs": 1})
    blocker_id = writer.submit_program(source=HEADER + "cx q[0], q[1]; delay[50s] q; c = measure q;")
    assert {post_submission(writer.http, key, {}).status_code for key in KEYS} == {429}
    writer.send_request("POST", f"/programs/{blocker_id}/cancel")
    writer.delete_program(blocker_id)
    writer.send_request("PATCH", "/users/admin", {"max_active_programs": None})
    writer.run_command("resize", "--shards", "3")
    # A gateway dates a request from the previous response on its connection, which must follow the change.
    time.sleep(2)
    writer.send_request("GET", "/me")
    program_ids = [post_submission(writer.http, key, {FIRST_ATTEMPT_HEADER: "true"}).json()["id"] for key in KEYS]
    for program_id in program_ids:
        writer.wait_for_program(program_id)
    # A finished program lists late heralds until it is closed.
    time.sleep(3)
    return list(map(writer.read_program, program_ids))


def write_archive(output_path, command):
    with tempfile.TemporaryDirectory() as temporary_directory:
        writer = HistoryWriter(Path(temporary_directory), 0)
        try:
            writer.start_release(command)
            programs = hide_programs(writer)
            writer.run_command("down")
            writer.start_release(command)
            writer.send_request("GET", "/programs")
            program_ids = [program["status"]["id"] for program in programs]
            hidden_ids = [key for key in program_ids if writer.http.get(f"/programs/{key}").status_code == 404]
        finally:
            writer.run_command("down")
        assert hidden_ids
        expected = {"users": writer.users, "programs": programs, "hidden_ids": hidden_ids}
        (writer.data_directory / "expected.json").write_text(json.dumps(expected))
        with tarfile.open(output_path, "w:xz", preset=9) as archive:
            for name in STORED_NAMES:
                archive.add(writer.data_directory / name, name)


if __name__ == "__main__":
    write_archive(*sys.argv[1:])
