"""Bytes on one replica per remote operation, by kind of row, and per deleted program. It runs in the simulator.

    python benchmarks/stored_bytes.py adjacent --count 40
    python benchmarks/stored_bytes.py small --count 400

The sizes are those of the SQLite database, with its indexes, digest tree and unused space, and of the snapshots. The
log is left out, because compaction bounds it. `--deletions` repeats the rows of the deleted programs under new IDs, so
that the fixed size of a database does not count. Prints one line of JSON.
"""

import argparse
import json
import re
import sqlite3
from collections import Counter
from itertools import cycle, islice
from random import Random
from types import NoneType

from qlease.model.program import Submission
from qlease.model.testbed import TestbedSpec
from qlease.model.time_units import SECOND
from qlease.protocol.ledger_api import DeleteProgram
from qlease.storage.records.rows import Row, build_row
from qlease.storage.records.table import RecordTable
from qlease.verify.simulated_cluster import SimulatedCluster, build_layout
from qlease.workloads.generation import RECIPES, WorkloadOptions, generate_workload

# Long enough for a shard to close its finished programs and write their rows.
SETTLING_NS = 5 * SECOND
PROGRAMS_PER_TRANSACTION = 20
# The other entries of a loaded shard between two deletions.
MAX_ENTRY_GAP = 200


def build_small_submission(generator: Random) -> Submission:
    """Return a random circuit of 20 to 100 operations on four qubits, with default options."""
    lines = ['OPENQASM 2.0; include "qelib1.inc"; qreg q[4]; creg c[4];']
    for _ in range(generator.randint(16, 96)):
        first, second = generator.sample(range(4), 2)
        rotation = f"{generator.choice(['rx', 'ry', 'rz'])}({generator.uniform(0, 6.28)}) q[{first}];"
        lines.append(f"cx q[{first}], q[{second}];" if generator.random() < 0.3 else rotation)
    return Submission("\n".join([*lines, "measure q -> c;"]), processor_count=2, shots=1024)


def generate_submissions(name: str, count: int, seed: int) -> tuple[TestbedSpec, list[Submission]]:
    if name == "small":
        generator = Random(seed)
        return TestbedSpec(), [build_small_submission(generator) for _ in range(count)]
    workload = generate_workload(name, WorkloadOptions(seed=seed, burst=count, duration_s=0.001))
    return workload.testbed, [job.submission for job in workload.jobs[:count]]


def get_database_bytes(connection: sqlite3.Connection) -> int:
    return connection.execute("SELECT page_count * page_size FROM pragma_page_count, pragma_page_size").fetchone()[0]


def get_snapshot_bytes(cluster: SimulatedCluster, name: str) -> int:
    snapshot = cluster.simulator.get_node(name).state.create_snapshot()
    return len(snapshot) if isinstance(snapshot, bytes) else sum(map(len, snapshot))


def measure_deletions(shapes: list[list[Row]], count: int, generator: Random) -> float:
    """Return the bytes per program after `count` deletions. Each of `shapes` has the rows of one deleted program."""
    (table := RecordTable(sqlite3.connect(":memory:"))).create_schema()
    empty_bytes, version, blob_count, rows = get_database_bytes(table.connection), 0, 0, []
    for index, shape in enumerate(islice(cycle(shapes), count), start=1):
        version += generator.randint(1, MAX_ENTRY_GAP)
        program_id, blob_numbers = generator.randbytes(12).hex(), {}
        for row in shape:
            kind, name, *suffix = row.key.split("/")
            if kind == "blob":
                blob_numbers.setdefault(name, str(blob_count + len(blob_numbers)))
            key = "/".join([kind, blob_numbers[name] if kind == "blob" else program_id, *suffix])
            # Pages begin at other rows in each program.
            key = re.sub(r"(?<=\d)\d$", str(generator.randrange(10)), key) if kind in ("results", "pairs") else key
            rows.append(build_row(key, "", 0, version, row.decompress_value()))
        blob_count += len(blob_numbers)
        if index % PROGRAMS_PER_TRANSACTION == 0 or index == count:
            table.write_rows(list({row.key: row for row in rows}.values()))
            rows = []
    return (get_database_bytes(table.connection) - empty_bytes) / count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", choices=["small", *RECIPES])
    parser.add_argument("--count", type=int, default=40, help="programs that run")
    parser.add_argument("--deletions", type=int, default=20_000, help="programs whose deletion is measured")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    testbed, submissions = generate_submissions(arguments.workload, arguments.count, arguments.seed)
    cluster = SimulatedCluster(build_layout(testbed, coordinator_count=1, shard_count=1), arguments.seed)
    cluster.wait_until_ready()
    (catalog,), (shard,) = cluster.groups
    table = RecordTable(cluster.disks[shard].database)
    empty_bytes, empty_catalog_bytes = get_database_bytes(table.connection), get_snapshot_bytes(cluster, catalog)
    for index, submission in enumerate(submissions):
        cluster.submit(submission, f"user-{index % 20}", at_ns=cluster.time_ns + index * SECOND // 20)
    cluster.run_until_done()
    cluster.simulator.run_for(SETTLING_NS)
    jobs = [job for job in cluster.jobs if job.status]
    remote_count = sum(cluster.get_status(job).acknowledged_remote_operation_count for job in jobs)
    sizes: Counter[str] = Counter()
    for row in table.iterate_rows():
        sizes[row.key.partition("/")[0]] += len(row.compressed_value or b"")
    total_bytes = get_database_bytes(table.connection) - empty_bytes
    sizes.update(overhead=total_bytes - sizes.total(), total=total_bytes)
    shapes = []
    for job in jobs:
        version = table.get_max_version()
        cluster.call([shard], DeleteProgram(job.id, None), NoneType)
        while not (rows := table.list_changes(version, table.get_max_version(), 1 << 30)):
            cluster.simulator.run_for(SECOND // 10)
        shapes.append(rows)
    summary = {
        "programs": len(jobs),
        "remote_operations": remote_count,
        "bytes_per_program": round(total_bytes / len(jobs)),
        "bytes_per_remote_operation": {kind: round(size / remote_count, 1) for kind, size in sizes.items()},
        "rows_per_deleted_program": round(sum(map(len, shapes)) / len(jobs), 1),
        "bytes_per_deleted_program": round(measure_deletions(shapes, arguments.deletions, Random(arguments.seed)), 1),
        "catalog_growth_bytes": get_snapshot_bytes(cluster, catalog) - empty_catalog_bytes,
    }
    print(json.dumps(summary))


if __name__ == "__main__":
    main()
