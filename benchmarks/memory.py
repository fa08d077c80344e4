"""Prints the largest resident set of each role of a local cluster once a minute, until the cluster stops.

Usage: python benchmarks/memory.py DATA_DIRECTORY
"""

import itertools
import sys
import time

import psutil

from qlease.cluster.launcher import open_cluster


def measure_roles(nodes):
    peaks_mib = {}
    for node in nodes:
        peaks_mib[node.role] = max(peaks_mib.get(node.role, 0), psutil.Process(node.pid).memory_info().rss >> 20)
    return peaks_mib


if __name__ == "__main__":
    if not (nodes := [node for node in open_cluster(sys.argv[1]).list_nodes() if node.pid]):
        sys.exit(f"no node of {sys.argv[1]} runs")
    for minute in itertools.count():
        try:
            print(minute, measure_roles(nodes), flush=True)
        except psutil.NoSuchProcess:
            break
        time.sleep(60)
