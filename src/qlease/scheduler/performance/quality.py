"""One attempt on an idle route, for a program that purifies or has a minimum fidelity. See journal/purification.md.

Its fidelity depends on every gap between its heralds, so the means are those of a fixed sample of attempts.
"""

import functools
import math
from collections.abc import Mapping, Sequence
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from qlease.model.fidelity import convert_to_werner
from qlease.model.purification import compute_state_fidelity, decay_state, purify_states
from qlease.model.swapping import FIDELITY_TOLERANCE, PairQuality, Swapping
from qlease.model.testbed import LinkSpec, Testbed
from qlease.model.timing import compute_route_timing
from qlease.scheduler.performance.generation import Generation

Floats = NDArray[Any]

_SAMPLE_COUNT: Final = 2048
_CACHED_HOP_COUNT: Final = 256
_CACHED_LINE_COUNT: Final = 2048
_WINDOW_RATIO: Final = 1.04
# The kernel computes the same fidelity in another order, and requires a smaller margin.
_FIDELITY_MARGIN: Final = 1e-11
# A refusal states fidelities in steps of the inverse of this.
_STATED_STEP_COUNT: Final = 10_000


class _Line(NamedTuple):
    """What an attempt depends on, so that similar routes share a sample. `window_ns` is the narrowest, rounded down.

    A processor has `missing_slot_counts` fewer slots than both of its links take at their last pairs.
    """

    links: tuple[LinkSpec, ...]
    measurements_ns: tuple[int, ...]
    missing_slot_counts: tuple[int, ...]
    window_ns: int


class _Outputs(NamedTuple):
    """Samples of one hop's output. It is known `durations_ns` after the order, and `ages_ns` after its first herald.

    The second inputs of its last round and of the failed tries before it take `second_inputs_ns`, with those rounds.
    Its last pair takes `last_pairs_ns`, with the rounds that follow.
    """

    durations_ns: Floats
    ages_ns: Floats
    second_inputs_ns: Floats
    last_pairs_ns: Floats
    busy_ns: Floats
    states: Floats


class SampledGeneration(NamedTuple):
    """Attempts are in time with `timely_probability`, whatever their fidelity.

    `max_fidelity` is the highest minimum that the requested share of the attempts has in time, or 0.
    """

    generation: Generation
    timely_probability: float
    max_fidelity: float


def sample_generation(
    testbed: Testbed,
    route: Sequence[int],
    slot_counts: Sequence[int],
    swapping: Swapping,
    round_count: int,
    booking_counts: Sequence[int] = (),
    min_probability: float = 1.0,
) -> SampledGeneration:
    """With sequential swaps, `route` is in the order of generation. `max_fidelity` is for `min_probability`.

    `slot_counts` has the slots that the attempt can use on each processor of `route`.
    With `booking_counts`, the attempt has a random rank among that many bookings on each link.
    """
    assert swapping.quality is not None
    processors, get_fidelity = (
        [testbed.processors[index] for index in route],
        swapping.quality.noise.get_initial_fidelity,
    )
    window_ns = compute_route_timing(testbed, route).generation_window_ns
    line = _Line(
        tuple(
            testbed.links[link]._replace(ends=(0, 0), initial_fidelity=get_fidelity(link))
            for link in testbed.list_route_links(route)
        ),
        tuple(spec.gate_duration_ns + spec.measurement_duration_ns for spec in processors),
        tuple(max(2 * (round_count + 1) - count, 0) for count in slot_counts),
        int(_WINDOW_RATIO ** math.floor(math.log(window_ns, _WINDOW_RATIO))) if window_ns > 0 else window_ns,
    )
    return _sample_line(line, swapping, round_count, tuple(booking_counts), min_probability)


@functools.lru_cache(_CACHED_LINE_COUNT)
def _sample_line(
    line: _Line, swapping: Swapping, round_count: int, booking_counts: tuple[int, ...], min_probability: float
) -> SampledGeneration:
    quality, measurements_ns, hop_count = swapping.quality, np.array(line.measurements_ns), len(line.links)
    assert quality is not None
    outputs = _sample_hops(line, quality.noise.coherence_ns, round_count)
    durations_ns, ages_ns, _, _, busy_ns, states = outputs
    for position, count in enumerate(booking_counts):
        ranks = _get_order(hop_count + 1 + position) % count
        # The wait has the mean and the variance of that many other outputs.
        mean_ns = busy_ns[position].mean()
        durations_ns[position] += ranks * mean_ns + ranks**0.5 * (np.roll(busy_ns[position], 1) - mean_ns)
    if round_count and not swapping.is_sequential:
        _add_turns(line, outputs, quality.noise.coherence_ns)
    heralds_ns = durations_ns.cumsum(axis=0) if swapping.is_sequential else durations_ns
    offsets_ns = np.cumsum([0.0, *(link.delay_ns for link in line.links)])[:, None]
    delays_ns, firsts_ns = np.diff(offsets_ns, axis=0), heralds_ns - ages_ns
    limits_ns = np.minimum(
        (firsts_ns - delays_ns).min(axis=0) + float(line.window_ns) + delays_ns,
        firsts_ns.min(axis=0) + float(swapping.cutoff_ns),
    )
    is_timely = (heralds_ns <= limits_ns).all(axis=0)
    x, y, z = states.prod(axis=0)
    storages_ns = _sum_storage_ns(heralds_ns, offsets_ns, measurements_ns)
    fidelities = compute_state_fidelity(decay_state((x, y, z), storages_ns, quality.noise.coherence_ns))
    is_adequate = fidelities >= quality.min_fidelity + _FIDELITY_MARGIN
    # An attempt that fails the minimum ends when its storage, which grows from the first output on, is too long.
    least_ns = _sum_storage_ns(np.zeros((hop_count, 1)), offsets_ns, measurements_ns)
    highest = compute_state_fidelity(decay_state((x, y, z), least_ns, quality.noise.coherence_ns))
    shares = np.where(is_adequate, 1, (highest - quality.min_fidelity) / np.maximum(highest - fidelities, 1e-300))
    first_ns, last_ns = heralds_ns.min(axis=0), heralds_ns.max(axis=0)
    ends_ns = np.minimum(first_ns + shares.clip(0, 1) * (last_ns - first_ns), limits_ns.max(axis=0)).clip(min=1)
    known_ns = np.minimum(heralds_ns, ends_ns)
    busy_shares = ((known_ns - heralds_ns) / durations_ns + 1).clip(min=0)
    generation = Generation(
        line.window_ns,
        float((is_timely & is_adequate).mean()),
        known_ns.mean(axis=1).tolist(),
        np.maximum(known_ns[1:], known_ns[:-1]).mean(axis=1).tolist(),
        float(ends_ns.mean()),
        (busy_shares * busy_ns).mean(axis=1).clip(min=1).tolist(),
    )
    rank = math.ceil(min(min_probability, 1) * _SAMPLE_COUNT)
    max_fidelity = np.partition(fidelities * is_timely, -rank)[-rank]
    return SampledGeneration(generation, float(is_timely.mean()), float(max_fidelity))


def round_max_fidelity(sample: SampledGeneration) -> float:
    """Return the highest `min_pair_fidelity` with four decimals that `sample` allows."""
    margin = FIDELITY_TOLERANCE - 2 * _FIDELITY_MARGIN
    return math.floor((sample.max_fidelity + margin) * _STATED_STEP_COUNT) / _STATED_STEP_COUNT


def describe_quality_defect(
    quality: PairQuality, outcomes: Mapping[int, SampledGeneration | str], minimum: float
) -> str:
    """Return why too few attempts succeed. `outcomes` has each number of rounds, and its sample or its shortage."""
    texts, target = [], f"min_pair_fidelity = {round(quality.min_fidelity + FIDELITY_TOLERANCE, 12)}"
    for round_count, outcome in outcomes.items():
        if isinstance(outcome, str):
            text = outcome
        elif quality.min_fidelity and outcome.max_fidelity:
            text = f"the fidelity is at most {round_max_fidelity(outcome):.4f} in enough attempts"
        else:
            text = (
                f"all rounds end within the pair lifetime and cutoff_ms with probability "
                f"{outcome.timely_probability:.2g} (minimum {minimum}, failed swaps included)"
            )
        texts.append(f"with purification_rounds = {round_count}, {text}")
    return f"{target} is out of reach: " * bool(quality.min_fidelity) + "; ".join(texts)


def _add_turns(line: _Line, outputs: _Outputs, coherence_ns: int) -> None:
    """Delay the later of two hops that need the same slots of their common processor at once.

    If one slot is missing, they take turns for their last pairs. If two are, they do so for their second inputs, and
    the earlier hop's last pair also takes a slot that the later one needs for its first input.
    """
    # A delayed hop may then overlap its other neighbor, so the second pass goes back.
    for step, position in enumerate((*range(1, len(line.links)), *range(len(line.links) - 2, 0, -1)), 1):
        if missing_count := line.missing_slot_counts[position]:
            hops = slice(position - 1, position + 1)
            ends_ns = outputs.durations_ns[hops]
            starts_ns = ends_ns - (outputs.last_pairs_ns if missing_count == 1 else outputs.second_inputs_ns)[hops]
            is_later = np.stack((starts_ns[0] > starts_ns[1], starts_ns[0] <= starts_ns[1]))
            waits_ns = (ends_ns[::-1] - starts_ns).clip(min=0) * is_later
            if missing_count > 1 and step == position:
                # The second pair of a first input ends at `starts_ns`, and takes about as long as a last pair.
                # A delay moves `starts_ns` away from that pair, so only the first pass can tell.
                pairs_ns = outputs.last_pairs_ns[hops]
                first_ns = np.maximum(starts_ns - pairs_ns, (ends_ns - pairs_ns)[::-1])
                waits_ns = np.maximum(waits_ns, (np.minimum(starts_ns, ends_ns[::-1]) - first_ns) * is_later)
            outputs.durations_ns[hops] += waits_ns
            outputs.ages_ns[hops] += waits_ns
            # Both halves of the first input wait, and the last round detects two of their three errors.
            outputs.states[hops] *= np.exp(-2 * waits_ns / (3 * coherence_ns))[:, None]


def _sample_hops(line: _Line, coherence_ns: int, round_count: int) -> _Outputs:
    """Each array has the hops along its first axis. Equal links share their samples, in different orders."""
    hops = []
    for position, link in enumerate(line.links):
        outputs = _sample_outputs(link, max(line.measurements_ns[position : position + 2]), coherence_ns, round_count)
        hops.append([column.take(_get_order(position), axis=-1) for column in outputs])
    return _Outputs(*map(np.stack, zip(*hops, strict=True)))


@functools.lru_cache(_CACHED_HOP_COUNT)
def _get_order(position: int) -> NDArray[np.intp]:
    return np.random.default_rng(position).permutation(_SAMPLE_COUNT)


@functools.lru_cache(_CACHED_HOP_COUNT)
def _sample_outputs(link: LinkSpec, measurement_ns: int, coherence_ns: int, round_count: int) -> _Outputs:
    """Each round takes two consecutive outputs of the level below. A failure adds to the duration of the next."""
    generator, count = np.random.default_rng(0), _SAMPLE_COUNT * 3**round_count
    with np.errstate(divide="ignore"):
        log_failure = np.log1p(-link.attempt_period_ns / link.mean_generation_ns)
    busy_ns = link.attempt_period_ns * np.floor(np.log1p(-generator.random(count)) / log_failure + 1)
    states = np.full((3, count), convert_to_werner(link.initial_fidelity))
    durations_ns, ages_ns, round_ns = busy_ns + 2 * link.delay_ns, np.zeros(count), measurement_ns + link.delay_ns
    second_inputs_ns, last_pairs_ns = ages_ns, durations_ns
    for _ in range(round_count):
        kept, measured = slice(0, len(busy_ns) - 1, 2), slice(1, None, 2)
        probabilities, output = purify_states(
            decay_state(tuple(states[:, kept]), 2 * (durations_ns[measured] + round_ns), coherence_ns),
            decay_state(tuple(states[:, measured]), 2 * round_ns, coherence_ns),
        )
        is_success = generator.random(len(probabilities)) < probabilities
        states, ages_ns = (
            np.array(output)[:, is_success],
            (ages_ns[kept] + durations_ns[measured] + round_ns)[is_success],
        )
        last_pairs_ns = (last_pairs_ns[measured] + round_ns)[is_success]
        second_inputs_ns = np.diff((durations_ns[measured] + round_ns).cumsum()[is_success], prepend=0)
        durations_ns, busy_ns = (
            np.diff(times_ns.cumsum()[is_success], prepend=0)
            for times_ns in (durations_ns[kept] + durations_ns[measured] + round_ns, busy_ns[kept] + busy_ns[measured])
        )
    indices = np.arange(_SAMPLE_COUNT) % len(busy_ns)
    columns = (durations_ns, ages_ns, second_inputs_ns, last_pairs_ns, busy_ns, states)
    return _Outputs(*(column[..., indices] for column in columns))


def _sum_storage_ns(heralds_ns: Floats, offsets_ns: Floats, measurements_ns: Floats) -> Floats:
    """Return the storage time of the hops' outputs, by the rules of the kernel's `timing`."""
    propagation_ns, first_ns, last_ns = offsets_ns[-1], heralds_ns[0], heralds_ns[-1]
    swaps_ns = np.maximum(heralds_ns[1:], heralds_ns[:-1]) + measurements_ns[1:-1, None]
    if len(swaps_ns):
        first_ns = np.maximum((swaps_ns + offsets_ns[1:-1]).max(axis=0), heralds_ns[-1] + propagation_ns)
        last_ns = np.maximum((swaps_ns - offsets_ns[1:-1]).max(axis=0), heralds_ns[0]) + propagation_ns
    ends_ns = first_ns + last_ns + measurements_ns[0] + measurements_ns[-1]
    storages_ns: Floats = ends_ns + 2 * (swaps_ns.sum(axis=0) - heralds_ns.sum(axis=0) + propagation_ns)
    return storages_ns
