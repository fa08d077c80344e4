"""Prometheus metrics: this gateway's own (`qlease_gateway_*`) and the cluster's, which every gateway repeats."""

import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.registry import Collector
from prometheus_client.utils import floatToGoString

from qlease.catalog.status import ClusterStatus
from qlease.gateway.middleware.quotas import Quota
from qlease.gateway.monitoring.health import ReplicaHealth
from qlease.gateway.monitoring.nodes import NodeHealth
from qlease.protocol.ledger_api import LATENCY_BUCKETS_MS
from qlease.runtime.step_meter import LongestStep

DURATION_BUCKETS_S = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 60)


class GatewayMetrics:
    """No label holds a user's text, so the number of series is bounded and any user may read them."""

    def __init__(self, quotas: Iterable[Quota]) -> None:
        registry = self._registry = CollectorRegistry()
        ProcessCollector(registry=registry)
        self._requests = Counter(
            "qlease_gateway_requests", "Finished HTTP requests.", ["handler", "status"], registry=registry
        )
        self._durations = Histogram(
            "qlease_gateway_request_duration_seconds",
            "Time from a request's headers to its response, or to the end of its stream.",
            ["handler"],
            buckets=DURATION_BUCKETS_S,
            registry=registry,
        )
        self.compile_durations = Histogram(
            "qlease_gateway_compile_duration_seconds",
            "Time in a compiler process.",
            buckets=DURATION_BUCKETS_S,
            registry=registry,
        )
        self.broken_streams = Counter(
            "qlease_gateway_broken_streams", "Streams aborted before their last line.", registry=registry
        )
        self._quotas = list(quotas)
        self._usage = Gauge("qlease_gateway_quota_usage", "Bounded resources in use.", ["resource"], registry=registry)

    def record_request(self, handler: str, status: int, duration_s: float) -> None:
        self._requests.labels(handler, status).inc()
        self._durations.labels(handler).observe(duration_s)

    def format_metrics(
        self,
        status: ClusterStatus | None,
        replicas: Sequence[ReplicaHealth],
        services: Sequence[NodeHealth],
        steps: Mapping[str, LongestStep],
    ) -> bytes:
        """Return the text exposition. `status` is None while the catalog does not answer."""
        for quota in self._quotas:
            self._usage.labels(quota.resource).set(quota.total)
        return generate_latest(self._registry) + generate_latest(_ClusterCollector(status, replicas, services, steps))


class _ClusterCollector(Collector):
    def __init__(
        self,
        status: ClusterStatus | None,
        replicas: Sequence[ReplicaHealth],
        services: Sequence[NodeHealth],
        steps: Mapping[str, LongestStep],
    ) -> None:
        self._status = status
        self._replicas = replicas
        self._services = services
        self._steps = steps

    def collect(self) -> Iterator[Metric]:
        yield GaugeMetricFamily("qlease_catalog_up", "1 if the catalog answered.", self._status is not None)
        yield from _collect_replicas(self._replicas)
        answers = {node.name: node.state == "up" for node in self._services}
        yield _build_gauge("service_up", "1 if the gateway, relay or sampler answered.", "node", answers)
        cpu_s = {role: step.cpu_s for role, step in self._steps.items()}
        yield _build_gauge("longest_step_seconds", "Most CPU time of an event loop step in 60 s.", "role", cpu_s)
        delays_s = {role: step.delay_s for role, step in self._steps.items()}
        yield _build_gauge("longest_delay_seconds", "Most lateness of an event loop in 60 s.", "role", delays_s)
        if self._status is not None:
            yield GaugeMetricFamily("qlease_map_version", "Version of the cluster map.", self._status.map.version)
            phases = {phase: self._status.map.phase == phase for phase in ("starting", "switching")}
            yield _build_gauge("map_change", "1 while a change of the cluster map is in this phase.", "phase", phases)
            yield from _collect_throughput(self._status)
            yield from _collect_resources(self._status)


def _collect_replicas(replicas: Sequence[ReplicaHealth]) -> Iterator[Metric]:
    for name, field, description in (
        ("up", "is_reachable", "1 if the replica answered."),
        ("leader", "is_leader", "1 if the replica leads its group."),
        ("voter", "is_voter", "1 if the replica has caught up and votes."),
        ("term", "term", "Raft term."),
        ("applied_index", "applied_index", "Last applied log index."),
        ("free_disk_bytes", "free_disk_bytes", "Free space under the replica's data directory."),
    ):
        values = {replica.name: value for replica in replicas if (value := getattr(replica, field)) is not None}
        yield _build_gauge(f"replica_{name}", description, "replica", values)
    elections = CounterMetricFamily("qlease_elections", "Elections that a replica won.", labels=["replica", "cause"])
    for replica in replicas:
        for cause, count in replica.election_counts.items():
            elections.add_metric([replica.name, cause], count)
    yield elections


def _collect_throughput(status: ClusterStatus) -> Iterator[Metric]:
    yield GaugeMetricFamily("qlease_goodput", "Acknowledged remote operations per second.", status.goodput)
    for name, count in status.counters.items():
        yield CounterMetricFamily(f"qlease_{name}", f"Replicated count of {name.replace('_', ' ')}.", count)
    yield _build_counter("refusals", "Refused submissions.", "resource", status.refusal_counts)
    outcomes = {"on_time": status.on_time_count, "late": status.late_count}
    yield _build_counter("corrections", "Corrections by arrival before or after expiry.", "outcome", outcomes)
    bounds = [floatToGoString(bound_ms / 1000) for bound_ms in LATENCY_BUCKETS_MS]  # type: ignore[no-untyped-call]
    if status.added_latency_counts:
        yield HistogramMetricFamily(
            "qlease_feed_forward_added_latency_seconds",
            "Latency of corrections beyond the declared path delay.",
            buckets=list(zip(bounds, itertools.accumulate(status.added_latency_counts), strict=True)),
            sum_value=status.added_latency_sum_ms / 1000,
        )


def _collect_resources(status: ClusterStatus) -> Iterator[Metric]:
    states = {state: getattr(status, f"{state}_count") for state in ("running", "queued", "suspended", "sampling")}
    yield _build_gauge("programs", "Unfinished programs.", "state", states)
    yield GaugeMetricFamily("qlease_running_limit", "Programs that may run at once.", status.running_limit)
    yield GaugeMetricFamily("qlease_sampler_backlog_seconds", "Estimated sampling work.", status.sampler_backlog_s)
    down_counts = {"processor": len(status.down_processors), "link": len(status.down_links)}
    yield _build_gauge("devices_down", "Devices whose worker is silent.", "kind", down_counts)
    drained_counts = {"processor": len(status.drained_processors), "link": len(status.drained_links)}
    yield _build_gauge("devices_drained", "Devices that an admin took out of service.", "kind", drained_counts)
    latencies = {str(shard.index): shard.commit_latency_ms / 1000 for shard in status.shards}
    yield _build_gauge("commit_latency_seconds", "Recent commit latency.", "shard", latencies)
    herald_rates = {f"{link.ends[0]}-{link.ends[1]}": link.herald_rate for link in status.links}
    yield _build_gauge("link_herald_rate", "Heralded pairs per second.", "link", herald_rates)
    slot_counts = {str(processor.index): processor.occupied_slot_count for processor in status.processors}
    yield _build_gauge("occupied_slots", "Slots that store a half or generate a pair.", "processor", slot_counts)
    lags = {str(worker.index): worker.lag_ms / 1000 for worker in status.workers}
    yield _build_gauge("worker_lag_seconds", "Recent mean lateness of events.", "worker", lags)
    busy_fractions = {str(worker.index): worker.busy_fraction for worker in status.workers}
    yield _build_gauge("worker_busy_ratio", "Recent share of time spent on events.", "worker", busy_fractions)
    paused_s = {str(worker.index): worker.paused_s for worker in status.workers if worker.paused_s}
    yield _build_counter("links_paused_seconds", "Time for which a controller paused its links.", "worker", paused_s)
    fault_counts = {worker.index: worker.fault_counts for worker in status.workers}
    yield _build_cause_counter("worker_faults", "Rollbacks that a worker requested.", fault_counts)
    move_counts = {worker.index: worker.move_counts for worker in status.workers}
    yield _build_cause_counter("worker_moves", "Moves of a worker to another node.", move_counts)


def _build_cause_counter(name: str, description: str, worker_counts: Mapping[int, Mapping[str, int]]) -> Metric:
    family = CounterMetricFamily(f"qlease_{name}", description, labels=["worker", "cause"])
    for worker, counts in worker_counts.items():
        for cause, count in counts.items():
            family.add_metric([str(worker), cause], count)
    return family


def _build_gauge(name: str, description: str, label: str, values: Mapping[str, float]) -> Metric:
    return _add_samples(GaugeMetricFamily(f"qlease_{name}", description, labels=[label]), values)


def _build_counter(name: str, description: str, label: str, values: Mapping[str, float]) -> Metric:
    return _add_samples(CounterMetricFamily(f"qlease_{name}", description, labels=[label]), values)


def _add_samples(family: GaugeMetricFamily | CounterMetricFamily, values: Mapping[str, float]) -> Metric:
    for label_value, value in values.items():
        family.add_metric([label_value], value)
    return family
