"""Has release 0.7.0 give the programs of two batches the first circuit's placement, and stores its data directory.

    python -m tests.migrations.generate_misplaced_batches OUTPUT.tar.xz QLEASE

The first batch completes on wrong routes. The second stops every replica of the shard, and then of the catalog.
`expected.json` has the programs as the release served them before that, and the IDs of both batches' programs.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from tests.migrations.generate_history import HistoryWriter

TESTBED = """
processor_count = 6
links = [[0, 1], [1, 2], [0, 3], [3, 4], [4, 5]]
data_qubits = 1
link_overrides = [{link = [1, 2], initial_fidelity = 0.7}]
"""
OPTIONS = "--coordinators 3 --workers 2 --shards 1"


def build_source(qubit_count, body):
    return f'OPENQASM 3.0; include "stdgates.inc"; qubit[{qubit_count}] q; bit[{qubit_count}] c; {body} c = measure q;'


def submit_batch(writer, sources, **fields):
    batch = writer.send_request("POST", "/batches", {"sources": sources, "deadline_s": 20, "shots": 16} | fields)
    return [program["id"] for program in batch["programs"]]


def count_crashed_replicas(writer):
    return sum("IndexError" in path.read_text() for path in writer.data_directory.glob("logs/ledger-*.log"))


def write_history(writer):
    writer.wait_for_program(writer.submit_program())
    sources = [
        build_source(4, f"cx q[0], q[1]; cx q[0], q[1]; {gate}" * 9) for gate in ("cx q[0], q[3];", "cx q[1], q[2];")
    ]
    completed_ids = submit_batch(writer, sources, partition=[0, 1, 2, 3], pinned=True, executions=1)
    writer.program_ids += completed_ids
    for program_id in (*completed_ids, writer.submit_program(), writer.submit_program()):
        writer.wait_for_program(program_id)
    time.sleep(3)
    programs = list(map(writer.read_program, writer.program_ids))
    source = build_source(2, "cx q[0], q[1]; cx q[0], q[1]; delay[12s] q; cx q[0], q[1];")
    running_id = writer.submit_program(source=source, partition=[4, 5], executions=1)
    time.sleep(0.5)
    programs.append(writer.read_program(running_id))
    assert programs[-1]["status"]["state"] == "running" and programs[-1]["results"]
    sources = [build_source(1, "x q[0]; delay[300ms] q;"), build_source(4, "h q; cx q[0], q[1]; delay[300ms] q;")]
    stopped_ids = submit_batch(writer, sources, executions=1)
    time.sleep(8)
    assert count_crashed_replicas(writer) == 3
    return {"programs": programs, "completed_batch_ids": completed_ids, "stopped_batch_ids": stopped_ids}


def write_archive(output_path, command):
    with tempfile.TemporaryDirectory() as temporary_directory:
        writer, testbed_path = HistoryWriter(Path(temporary_directory), 0), Path(temporary_directory) / "testbed.toml"
        testbed_path.write_text(TESTBED)
        try:
            writer.start_release(command, f"--testbed {testbed_path} {OPTIONS}")
            expected = write_history(writer)
        finally:
            writer.run_command("down")
        try:
            writer.run_command("up")
        except subprocess.CalledProcessError:
            (writer.data_directory / "expected.json").write_text(json.dumps(expected))
        finally:
            writer.run_command("down")
        with tarfile.open(output_path, "w:xz", preset=9) as archive:
            for name in ("cluster.json", "admin.token", "credentials", "nodes", "expected.json"):
                archive.add(writer.data_directory / name, name)


if __name__ == "__main__":
    write_archive(*sys.argv[1:])
