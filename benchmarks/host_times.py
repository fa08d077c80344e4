"""Prints, once a second, where this host's time has gone since it started. It needs only the standard library.

Usage: python benchmarks/host_times.py > HOST.jsonl

Run it with the cluster's interpreter on every host during `qlease bench --save`. time_breakdown.py reads the files.
"""

import contextlib
import json
import os
import time
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_cpu_times_s():
    """Return the times of all cores in each state. See proc_stat(5)."""
    with open("/proc/stat") as file:
        user, nice, system, idle, iowait, irq, softirq, steal = map(int, file.readline().split()[1:9])
    ticks = {"user": user + nice, "kernel": system + irq + softirq, "disk": iowait, "steal": steal, "idle": idle}
    return {state: count / TICKS_PER_SECOND for state, count in ticks.items()}


def read_foreign_user_time_s():
    """Return the user time of the live processes that run another executable than this one, such as a tunnel."""
    executable, tick_count = Path("/proc/self/exe").readlink(), 0
    for process_id in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if os.readlink(f"/proc/{process_id}/exe") != str(executable):
                tick_count += int(Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[11])
    return tick_count / TICKS_PER_SECOND


def read_segment_count():
    """Return the number of TCP segments that the host has received and sent."""
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return sum(int(values[names.index(name)]) for name in ("InSegs", "OutSegs"))


def main():
    while True:
        time.sleep(1 - time.time() % 1)
        counters = read_cpu_times_s() | {"foreign": read_foreign_user_time_s(), "segments": read_segment_count()}
        print(json.dumps({"time": round(time.time(), 3), **counters}), flush=True)


if __name__ == "__main__":
    main()
