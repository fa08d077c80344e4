"""Prints the wait and the CPU time of small programs with default options, on a local cluster.

    python benchmarks/small_programs.py [--seed 1] [--duration 8] [--clients 12] [--workers 1] [--set KEY=VALUE ...]

The idle wait is that of one program at a time, from `submit` until the counts are read. The CPU time is that of the
cluster's processes while `--clients` threads each submit distinct circuits in a loop, divided by the programs.
The script uses only what release 0.6.0 also has, so that release's interpreter can run it.
"""

import argparse
import contextlib
import statistics
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from random import Random

import msgspec
import psutil

from qlease import LocalCluster
from qlease.model.settings import Settings

ROLES = ("gateway", "compiler", "catalog", "ledger", "worker", "relay", "sampler")
IDLE_PAUSE_S = 0.05
WARM_UP_S = 4
# The cluster batches as if loaded for a while after a load.
SETTLING_S = 3


def format_circuit(qubit_count: int, gates: list[str]) -> str:
    header = f'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[{qubit_count}];\ncreg c[{qubit_count}];\n'
    return header + "".join(f"{gate};\n" for gate in gates) + "measure q -> c;\n"


def build_random_circuit(random: Random, qubit_count: int, has_rotations: bool) -> str:
    """Return 20 to 100 operations, of which about half act on two qubits."""
    gates = []
    for _ in range(random.randint(20, 100) - qubit_count):
        first, second = random.sample(range(qubit_count), 2)
        angle = random.uniform(0, 6)
        names = ["h", "t", "sx", f"ry({angle})", f"rz({angle})"] if has_rotations else [*"xxxxxxxxxssttzz"]
        is_pair = random.random() < 0.5
        gates.append(f"cx q[{first}],q[{second}]" if is_pair else f"{random.choice(names)} q[{first}]")
    return format_circuit(qubit_count, gates)


def build_ansatz(random: Random) -> str:
    """Return `efficient_su2(4, reps=2)` with random angles."""
    gates = []
    for layer in range(3):
        gates += [f"cx q[{qubit}],q[{qubit + 1}]" for qubit in (2, 1, 0) if layer]
        gates += [f"{name}({random.uniform(0, 6)}) q[{qubit}]" for name in ("ry", "rz") for qubit in range(4)]
    return format_circuit(4, gates)


FAMILIES: dict[str, Callable[[Random], str]] = {
    "bell": lambda _: format_circuit(2, ["h q[0]", "cx q[0],q[1]"]),
    "ansatz": build_ansatz,
    "clifford-t": lambda random: build_random_circuit(random, 6, False),
    "rotations": lambda random: build_random_circuit(random, random.randint(3, 10), True),
}


def read_role_cpu_s(client: LocalCluster) -> Counter[str]:
    """A gateway's descendants are the compilers."""
    cpu_s: Counter[str] = Counter()
    for name, node in client.cluster.get_processes().items():
        role, root = name.partition("-")[0], psutil.Process(node.pid)
        for process in (root, *root.children(recursive=True)):
            with contextlib.suppress(psutil.NoSuchProcess):
                cpu_s["compiler" if role == "gateway" and process != root else role] += sum(process.cpu_times()[:4])
    return cpu_s


def measure_waits_s(client: LocalCluster, build_source, random: Random, duration_s: float, pause_s: float):
    """Return the wait of each program, and the physical time within it."""
    rows, deadline = [], time.monotonic() + duration_s
    while not rows or time.monotonic() < deadline:
        source, start_s = build_source(random), time.monotonic()
        status = client.submit(source, admission_timeout_s=60).result()
        rows.append((time.monotonic() - start_s, status.physical_time_s))
        assert sum(status.counts.values()) == 1024
        time.sleep(pause_s * random.uniform(0.5, 1.5))
    return rows


def run_clients(client: LocalCluster, build_source, random: Random, duration_s: float, client_count: int) -> int:
    """Return the number of completed programs."""
    with ThreadPoolExecutor(client_count) as executor:
        arguments = [(client, build_source, Random(random.random()), duration_s, 0) for _ in range(client_count)]
        return sum(len(future.result()) for future in [executor.submit(measure_waits_s, *item) for item in arguments])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=8, help="seconds of each measurement")
    parser.add_argument("--clients", type=int, default=12)
    parser.add_argument("--family", action="append", choices=FAMILIES, help="by default, all")
    parser.add_argument("--testbed", default="reference")
    parser.add_argument("--coordinators", type=int, default=5)
    parser.add_argument("--workers", type=int)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    random, duration_s = Random(arguments.seed), arguments.duration
    settings = msgspec.convert(dict(item.split("=") for item in arguments.set), Settings, strict=False)
    with LocalCluster(
        arguments.testbed, coordinator_count=arguments.coordinators, worker_count=arguments.workers, settings=settings
    ) as client:
        run_clients(client, FAMILIES["rotations"], random, min(WARM_UP_S, duration_s), arguments.clients)
        print(f"| Circuits | Idle wait: median, p90, physical | Programs/s | CPU ms | {' | '.join(ROLES)} |")
        print("|---" * (4 + len(ROLES)) + "|")
        for name in arguments.family or FAMILIES:
            time.sleep(min(SETTLING_S, duration_s))
            rows = measure_waits_s(client, FAMILIES[name], random, duration_s, IDLE_PAUSE_S)
            waits_s, physical_times_s = map(sorted, zip(*rows, strict=True))
            times_s = (statistics.median(waits_s), waits_s[len(rows) * 9 // 10], statistics.median(physical_times_s))
            first_cpu_s, start_s = read_role_cpu_s(client), time.monotonic()
            count = run_clients(client, FAMILIES[name], random, duration_s, arguments.clients)
            rate, cpu_s = count / (time.monotonic() - start_s), read_role_cpu_s(client) - first_cpu_s
            costs = " | ".join(
                f"{1e3 * value / count:.1f}" for value in (cpu_s.total(), *(cpu_s[key] for key in ROLES))
            )
            print(
                f"| {name} | {', '.join(f'{1e3 * time_s:.0f}' for time_s in times_s)} | {rate:.0f} | {costs} |",
                flush=True,
            )


if __name__ == "__main__":
    main()
