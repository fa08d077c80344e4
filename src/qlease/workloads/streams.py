"""What the load generator needs from a workload, and how it divides one among processes and hosts."""

import heapq
from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple, Protocol, Self

from qlease.model.testbed import TestbedSpec
from qlease.workloads.bounds import Bound, TestbedCapacity, compute_bound
from qlease.workloads.profiles import attach_profiles, list_profiles
from qlease.workloads.workload import Workload, WorkloadJob


class JobStream(Protocol):
    """A picklable source of arrivals. `span_s` is the time of the last one."""

    @property
    def name(self) -> str: ...

    @property
    def testbed(self) -> TestbedSpec: ...

    @property
    def span_s(self) -> float: ...

    def count_user_jobs(self) -> Mapping[str, float]:
        """Return each user's number of jobs, or its mean."""

    def list_dashboard_users(self) -> Sequence[str]: ...

    def select_users(self, users: Collection[str]) -> Self: ...

    def iterate_chains(self) -> Iterator[Sequence[WorkloadJob]]:
        """Yield in order of arrival. The first job of a chain arrives at its `at_s`, each other when the last ends."""

    def compute_bound(self, capacity: TestbedCapacity, concurrency: int, is_batch: bool) -> Bound: ...


class ListedStream(NamedTuple):
    """A workload whose jobs are all in memory, each with its profile."""

    name: str
    testbed: TestbedSpec
    span_s: float
    jobs: list[WorkloadJob]

    def count_user_jobs(self) -> Mapping[str, float]:
        return Counter(job.user for job in self.jobs)

    def list_dashboard_users(self) -> Sequence[str]:
        return ()

    def select_users(self, users: Collection[str]) -> Self:
        return self._replace(jobs=[job for job in self.jobs if job.user in users])

    def iterate_chains(self) -> Iterator[Sequence[WorkloadJob]]:
        return ((job,) for job in self.jobs)

    def compute_bound(self, capacity: TestbedCapacity, concurrency: int, is_batch: bool) -> Bound:
        return compute_bound(list_profiles(self.jobs, self.testbed), capacity, concurrency, self.span_s, is_batch)


def build_listed_stream(workload: Workload) -> ListedStream:
    """Parse and validate the jobs that have no profile."""
    jobs = attach_profiles(workload.jobs, workload.testbed)
    return ListedStream(workload.name, workload.testbed, jobs[-1].at_s, jobs)


def partition_users(job_counts: Mapping[str, float], part_count: int) -> list[frozenset[str]]:
    """Return `part_count` disjoint sets of users with nearly equal job counts. Every host computes the same sets."""
    parts: list[set[str]] = [set() for _ in range(part_count)]
    loads = [(0.0, index) for index in range(part_count)]
    for user in sorted(job_counts, key=lambda user: (-job_counts[user], user)):
        load, index = loads[0]
        parts[index].add(user)
        heapq.heapreplace(loads, (load + job_counts[user], index))
    return list(map(frozenset, parts))
