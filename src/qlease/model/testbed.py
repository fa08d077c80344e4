"""The declared physical parameters of a testbed, and the per-device values that follow from them."""

import functools
import itertools
import math
import random
from collections.abc import Collection, Sequence
from typing import Annotated, Any, Final, NamedTuple

import msgspec
from msgspec import Meta

from qlease.model.time_units import MICROSECOND, MILLISECOND

Count = Annotated[int, Meta(ge=1, le=100_000)]
Index = Annotated[int, Meta(ge=0)]
Duration = Annotated[float, Meta(ge=0, le=1e12)]
PositiveDuration = Annotated[float, Meta(gt=0, le=1e12)]
SuccessProbability = Annotated[float, Meta(gt=0, le=1)]
LossProbability = Annotated[float, Meta(ge=0, lt=1)]
Fidelity = Annotated[float, Meta(ge=0.25, le=1)]
# The upper limits are those of a gate or a measurement whose output is uniformly random.
OneQubitError = Annotated[float, Meta(ge=0, le=0.5)]
TwoQubitError = Annotated[float, Meta(ge=0, le=0.75)]

# Scaled durations saturate instead of being refused, because stored clusters may have larger ones.
# Result pages encode the coherence time as a uint64.
_MAX_COHERENCE_NS: Final = 2**64 - 1
# The ledger adds two lifetimes and a round trip to int64 timestamps in microseconds.
_MAX_LIFETIME_NS: Final = (2**62 - 2**53) * MICROSECOND
# The scheduler stores sums of two delays in int64 arrays. This is 73 years.
_MAX_DELAY_NS: Final = 2**61
# Rounding an attempt period by this relative error leaves `success_probability` unchanged, so that 1 remains 1.
_PERIOD_TOLERANCE: Final = 1e-4


def build_grid_links(row_count: int, column_count: int) -> tuple[tuple[int, int], ...]:
    """Return the links of a grid whose rows wrap around."""
    count = row_count * column_count
    across = {tuple(sorted((i, i - i % column_count + (i + 1) % column_count))) for i in range(count)}
    down = {(i, i + column_count) for i in range(count - column_count)}
    return tuple(sorted((a, b) for a, b in across | down if a != b))


class LinkOverride(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    link: tuple[Index, Index]
    link_delay_us: Duration | None = None
    attempt_period_us: PositiveDuration | None = None
    success_probability: SuccessProbability | None = None
    memory_loss_probability: LossProbability | None = None
    initial_fidelity: Fidelity | None = None


class ProcessorOverride(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    processor: Index
    communication_qubits: Count | None = None
    data_qubits: Annotated[int, Meta(ge=0, le=100_000)] | None = None
    coordinator_round_trip_ms: Duration | None = None
    swap_success_probability: SuccessProbability | None = None
    gate_duration_us: Duration | None = None
    measurement_duration_us: Duration | None = None
    t1_ms: PositiveDuration | None = None
    t2_ms: PositiveDuration | None = None
    one_qubit_gate_error: OneQubitError | None = None
    two_qubit_gate_error: TwoQubitError | None = None
    readout_error: OneQubitError | None = None


class ProgramNoise(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The testbed keys that one program may replace, on every processor and link. None keeps the testbed's value."""

    t1_ms: PositiveDuration | None = None
    t2_ms: PositiveDuration | None = None
    one_qubit_gate_error: OneQubitError | None = None
    two_qubit_gate_error: TwoQubitError | None = None
    readout_error: OneQubitError | None = None
    initial_fidelity: Fidelity | None = None
    memory_coherence_ms: PositiveDuration | None = None


class TestbedSpec(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The keys of a testbed file. The defaults are the `reference` testbed."""

    __test__ = False

    # The processors, which are numbered from 0.
    processor_count: Annotated[int, Meta(ge=1, le=4096)] = 96
    # Undirected pairs of processors, which need not connect them all. If a file has only `processor_count`, they are
    # the most nearly square grid with wrapping rows.
    links: tuple[tuple[Index, Index], ...] = build_grid_links(8, 12)
    # The pair halves that a processor can store.
    communication_qubits: Count = 8
    # The qubits that a processor has for programs. An override of 0 makes it a repeater.
    data_qubits: Count = 256
    # From a pair's herald to its expiry.
    pair_lifetime_ms: PositiveDuration = 40
    # The lowest and highest round trip to a coordinator. The processors' values are evenly spread between them, and
    # shuffled by `seed`. An override is one number.
    coordinator_round_trip_ms: tuple[Duration, Duration] = (5, 25)
    # The one-way delay of a link.
    link_delay_us: Duration = 250
    # The duration of one attempt to generate a pair.
    attempt_period_us: PositiveDuration = 100
    # The probability that an attempt heralds a pair.
    success_probability: SuccessProbability = 0.05
    # The probability that a heralded pair is lost before its use.
    memory_loss_probability: LossProbability = 0.001
    # The probability that an entanglement swap succeeds.
    swap_success_probability: SuccessProbability = 1.0
    # A pair's fidelity at its herald.
    initial_fidelity: Fidelity = 0.99
    # The time constant of the decay of a stored pair half.
    memory_coherence_ms: PositiveDuration = 800
    # The duration of a local gate.
    gate_duration_us: Duration = 10
    # The duration of a measurement.
    measurement_duration_us: Duration = 100
    # Multiplies every duration, for slow machines. Below 1 it does not shorten the timeouts on hosts.
    time_scale: Annotated[float, Meta(gt=0, le=10_000)] = 1.0
    # Shuffles the processors' round trips.
    seed: int = 1
    # Tables with the key `link`, a pair of processors, and that link's own values.
    link_overrides: tuple[LinkOverride, ...] = ()
    # Tables with the key `processor`, an index, and that processor's own values.
    processor_overrides: tuple[ProcessorOverride, ...] = ()
    # The relaxation time of a data qubit.
    t1_ms: PositiveDuration | None = None
    # The coherence time of a data qubit. It is at most, and by default, twice `t1_ms`.
    t2_ms: PositiveDuration | None = None
    # The average infidelity of a one-qubit gate, besides relaxation.
    one_qubit_gate_error: OneQubitError = 0.0
    # The average infidelity of a two-qubit gate, besides relaxation.
    two_qubit_gate_error: TwoQubitError = 0.0
    # The probability that a measured bit is flipped.
    readout_error: OneQubitError = 0.0
    # The unit `dt` of a `delay`.
    dt_ns: PositiveDuration = 1.0


def apply_noise(spec: TestbedSpec, noise: ProgramNoise | None) -> TestbedSpec:
    """Return `spec` as a program with `noise` sees it. The values of `noise` also replace those of overrides."""
    if noise is None:
        return spec
    values = msgspec.to_builtins(noise)
    return msgspec.structs.replace(remove_overridden_keys(spec, values), **values)


def remove_overridden_keys(spec: TestbedSpec, keys: Collection[str]) -> TestbedSpec:
    """Return `spec` in which no override has a value for any of `keys`."""
    replace = msgspec.structs.replace

    def clear_keys(overrides: Sequence[Any]) -> tuple[Any, ...]:
        return tuple(replace(item, **{key: None for key in keys if hasattr(item, key)}) for item in overrides)

    links, processors = clear_keys(spec.link_overrides), clear_keys(spec.processor_overrides)
    return replace(spec, link_overrides=links, processor_overrides=processors)


class QubitNoise(NamedTuple):
    """The noise of one processor's data qubits. The defaults are noiseless.

    The rates are 1 / T1 and 1 / T2 per nanosecond, with `time_scale` applied. A gate error is an average infidelity.
    """

    relaxation_rate: float = 0.0
    decoherence_rate: float = 0.0
    one_qubit_gate_error: float = 0.0
    two_qubit_gate_error: float = 0.0
    readout_error: float = 0.0


class ProcessorSpec(NamedTuple):
    """One processor. Durations include `time_scale`."""

    communication_qubits: int
    data_qubits: int
    one_way_delay_ns: int
    swap_success_probability: float
    gate_duration_ns: int
    measurement_duration_ns: int
    noise: QubitNoise = QubitNoise()


class LinkSpec(NamedTuple):
    """One link, with `ends` in ascending order. Durations include `time_scale`.

    `success_probability` compensates for the rounding of `attempt_period_ns`, so that the pair rate is as declared.
    `is_rate_capped` is true if that rate exceeds one pair per nanosecond, which `validate_testbed` refuses.
    """

    ends: tuple[int, int]
    delay_ns: int
    attempt_period_ns: int
    success_probability: float
    memory_loss_probability: float
    initial_fidelity: float
    is_rate_capped: bool = False

    @property
    def mean_generation_ns(self) -> float:
        """Mean time to one pair that is not lost."""
        return self.attempt_period_ns / self.success_probability / (1 - self.memory_loss_probability)


class Testbed:
    """A valid `TestbedSpec` with overrides and `time_scale` applied."""

    __test__ = False

    def __init__(self, spec: TestbedSpec) -> None:
        self.spec = spec
        self.lifetime_ns = min(self.scale(spec.pair_lifetime_ms * MILLISECOND), _MAX_LIFETIME_NS)
        self.coherence_ns = self.scale_coherence(spec.memory_coherence_ms)
        self.processors = self._build_processors()
        self.has_qubit_noise = any(any(processor.noise) for processor in self.processors)
        self.has_relaxation = any(processor.noise.decoherence_rate for processor in self.processors)
        self.links = self._build_links()
        # neighbors[a][b] is the index of the link between processors a and b.
        self.neighbors: list[dict[int, int]] = [{} for _ in self.processors]
        for index, link in enumerate(self.links):
            first, second = link.ends
            self.neighbors[first][second] = self.neighbors[second][first] = index

    def scale(self, duration_ns: float) -> int:
        """Return `duration_ns` stretched by `time_scale`."""
        return round(duration_ns * self.spec.time_scale)

    def scale_coherence(self, memory_coherence_ms: float) -> int:
        return min(max(1, self.scale(memory_coherence_ms * MILLISECOND)), _MAX_COHERENCE_NS)

    def scale_host_duration(self, duration_ns: float) -> int:
        """Like `scale`, for a timeout on hosts and their network, which a `time_scale` below 1 does not speed up."""
        return round(duration_ns * max(self.spec.time_scale, 1))

    def list_route_links(self, route: Sequence[int]) -> list[int]:
        """Return the link index of each hop of `route`, a sequence of processors."""
        return [self.neighbors[first][second] for first, second in itertools.pairwise(route)]

    def get_relay_delay_ns(self, source: int, destination: int) -> int:
        """Return the declared time of a message from one processor through a coordinator to another."""
        return self.processors[source].one_way_delay_ns + self.processors[destination].one_way_delay_ns

    def _scale_delay(self, duration_ns: float) -> int:
        return min(self.scale(duration_ns), _MAX_DELAY_NS)

    def _build_processors(self) -> list[ProcessorSpec]:
        spec = self.spec
        low, high = spec.coordinator_round_trip_ms
        round_trips = [low + (high - low) * i / max(spec.processor_count - 1, 1) for i in range(spec.processor_count)]
        random.Random(spec.seed).shuffle(round_trips)
        defaults = msgspec.structs.asdict(spec)
        default = self._build_processor(defaults | {"coordinator_round_trip_ms": 0})
        processors = [default._replace(one_way_delay_ns=self._scale_delay(ms * MILLISECOND / 2)) for ms in round_trips]
        for override in spec.processor_overrides:
            values = defaults | {"coordinator_round_trip_ms": round_trips[override.processor]}
            processors[override.processor] = self._build_processor(values | msgspec.to_builtins(override))
        return processors

    def _build_processor(self, values: dict[str, Any]) -> ProcessorSpec:
        return ProcessorSpec(
            values["communication_qubits"],
            values["data_qubits"],
            self._scale_delay(values["coordinator_round_trip_ms"] * MILLISECOND / 2),
            values["swap_success_probability"],
            self._scale_delay(values["gate_duration_us"] * MICROSECOND),
            self._scale_delay(values["measurement_duration_us"] * MICROSECOND),
            self._build_noise(values),
        )

    def _build_noise(self, values: dict[str, Any]) -> QubitNoise:
        """Without `t2_ms` there is no pure dephasing, so T2 is twice T1."""
        t1_ms = values["t1_ms"] or math.inf
        rates = (1 / max(1.0, ms * MILLISECOND * self.spec.time_scale) for ms in (t1_ms, values["t2_ms"] or 2 * t1_ms))
        return QubitNoise(*rates, *(values[key] for key in QubitNoise._fields[2:]))

    def _build_links(self) -> list[LinkSpec]:
        defaults = msgspec.structs.asdict(self.spec)
        default = self._build_link(defaults)
        overridden = {
            frozenset(override.link): self._build_link(defaults | msgspec.to_builtins(override))
            for override in self.spec.link_overrides
        }
        return [
            overridden.get(frozenset(ends), default)._replace(ends=(min(ends), max(ends))) for ends in self.spec.links
        ]

    def _build_link(self, values: dict[str, Any]) -> LinkSpec:
        """Return a link without its ends."""
        period_ns, probability = _round_attempt_period(
            values["attempt_period_us"] * MICROSECOND * self.spec.time_scale, values["success_probability"]
        )
        return LinkSpec(
            (0, 0),
            self._scale_delay(values["link_delay_us"] * MICROSECOND),
            period_ns,
            min(probability, 1.0),
            values["memory_loss_probability"],
            values["initial_fidelity"],
            is_rate_capped=probability > 1 + _PERIOD_TOLERANCE,
        )


@functools.lru_cache(maxsize=8)
def build_program_testbed(testbed: Testbed, noise: ProgramNoise | None) -> Testbed:
    """Return `testbed` as a program with `noise` sees it. This takes too long for an event loop."""
    return testbed if noise is None else Testbed(apply_noise(testbed.spec, noise))


def _round_attempt_period(declared_ns: float, success_probability: float) -> tuple[int, float]:
    """Return a positive integer period in ns, and the mean number of pairs in it at the declared rate."""
    period_ns = max(1, round(declared_ns))
    if math.isclose(period_ns, declared_ns, rel_tol=_PERIOD_TOLERANCE):
        return period_ns, success_probability
    pairs_per_ns = success_probability / declared_ns if declared_ns else math.inf
    if period_ns * pairs_per_ns > 1:
        period_ns = max(1, math.floor(declared_ns))
    return period_ns, period_ns * pairs_per_ns


BUILT_IN_TESTBEDS = {
    "reference": TestbedSpec(),
    "small": TestbedSpec(processor_count=8, links=build_grid_links(2, 4)),
    "large": TestbedSpec(processor_count=320, links=build_grid_links(8, 40)),
    "xlarge": TestbedSpec(processor_count=1024, links=build_grid_links(32, 32)),
    # docs/testbed.md gives the source of each figure of these two.
    "trapped-ion": TestbedSpec(
        processor_count=8,
        links=build_grid_links(2, 4),
        data_qubits=98,
        pair_lifetime_ms=100,
        attempt_period_us=1,
        success_probability=2.5e-4,
        initial_fidelity=0.96,
        memory_coherence_ms=366,
        gate_duration_us=100,
        measurement_duration_us=300,
        t1_ms=958,
        t2_ms=366,
        one_qubit_gate_error=2.5e-5,
        two_qubit_gate_error=7.9e-4,
        readout_error=3.3e-4,
    ),
    # Every duration is 10,000 times the hardware's, so that the host's latency stays small beside T1 and T2.
    "superconducting": TestbedSpec(
        processor_count=8,
        links=build_grid_links(2, 4),
        data_qubits=105,
        pair_lifetime_ms=60,
        coordinator_round_trip_ms=(5, 5),
        link_delay_us=50,
        attempt_period_us=1000,
        success_probability=1,
        initial_fidelity=0.99,
        memory_coherence_ms=580,
        gate_duration_us=450,
        measurement_duration_us=5000,
        t1_ms=720,
        t2_ms=580,
        one_qubit_gate_error=1e-3,
        two_qubit_gate_error=3.8e-3,
        readout_error=8.2e-3,
        dt_ns=10_000,
    ),
}
