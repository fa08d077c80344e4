"""Models how strongly the random waits of an execution correlate its shots; see journal/default-executions.md.

The *shot correlation* of a statistic is the share of one shot's variance that lies between executions. This module
estimates the largest one over all statistics. A measured bit depends on the waits only through the errors that they
cause, so the correlation of those errors bounds it whatever the gates are.
"""

import functools
import math
from collections.abc import Sequence

from qlease.compiler.hop_cost import estimate_max_hop_count
from qlease.compiler.retry_model import estimate_retries
from qlease.model.fidelity import compute_pair_fidelity
from qlease.model.program import Demand
from qlease.model.testbed import LinkSpec, QubitNoise, Testbed


def estimate_shot_correlation(demand: Demand, testbed: Testbed) -> float:
    """Return a value from 0 to 1. It assumes the worst devices that the scheduler may choose."""
    if not demand.edges or not testbed.links:
        return 0.0
    hop_count, links = estimate_max_hop_count(demand, testbed), _list_distinct_links(testbed)
    if hop_count == 1 and (processors := demand.pinned_processors):
        indices = [testbed.neighbors[processors[first]][processors[second]] for first, second, _ in demand.edges]
        links = tuple(testbed.links[index] for index in indices)
    # Given an exponential wait, the errors have a Poisson distribution. If their mean is m, the squared maximal
    # correlation of the two is m / (1 + m), and independent waits together have the largest of their values.
    retries = estimate_retries(demand.options, links, hop_count, testbed)
    dispersion_ns = _estimate_wait_dispersion_ns(links, hop_count, testbed) + retries.dispersion_ns
    error_count = _sum_error_rates(demand, testbed) * dispersion_ns
    storage_correlation = _estimate_storage_correlation(links, hop_count, retries.round_count, testbed)
    return min(error_count / (1 + error_count) + storage_correlation, 1.0)


@functools.lru_cache(maxsize=8)
def _list_distinct_links(testbed: Testbed) -> tuple[LinkSpec, ...]:
    """Return one link for each set of parameters, so that the time per program does not grow with the testbed."""
    return tuple({link._replace(ends=(0, 0)): link for link in testbed.links}.values())


def _sum_error_rates(demand: Demand, testbed: Testbed) -> float:
    """Return the errors per nanosecond while every data qubit is idle."""
    if not testbed.has_relaxation:
        return 0.0
    rates = [_compute_error_rate(processor.noise) for processor in testbed.processors]
    if demand.pinned_processors is None:
        return max(rates) * sum(demand.qubit_counts)
    return sum(rates[index] * count for index, count in zip(demand.pinned_processors, demand.qubit_counts, strict=True))


def _compute_error_rate(noise: QubitNoise) -> float:
    """Return the rate of decays, and of the phase flips that make up the rest of the decoherence."""
    return noise.relaxation_rate + max(noise.decoherence_rate - noise.relaxation_rate / 2, 0) / 2


def _compute_generation_variance(link: LinkSpec) -> float:
    """Return the variance of the geometric time to one pair, in square nanoseconds."""
    return link.mean_generation_ns * max(link.mean_generation_ns - link.attempt_period_ns, 0)


def _estimate_wait_dispersion_ns(links: Sequence[LinkSpec], hop_count: int, testbed: Testbed) -> float:
    """Return the variance of the wait for a route's pair over its mean, which a sum of such waits shares."""
    dispersion_ns = max(_compute_generation_variance(link) / link.mean_generation_ns for link in links)
    if hop_count == 1:
        return dispersion_ns
    # An attempt is repeated unless each swap succeeds, and each further hop heralds within the pair lifetime.
    generation_ns = max(link.mean_generation_ns for link in links)
    probability = min(processor.swap_success_probability for processor in testbed.processors)
    probability *= -math.expm1(-testbed.lifetime_ns / dispersion_ns) if dispersion_ns else 1
    attempt_ns = generation_ns + dispersion_ns * sum(1 / rank for rank in range(2, hop_count + 1))
    return dispersion_ns + attempt_ns * (1 / max(probability ** (hop_count - 1), 1e-12) - 1)


def _estimate_storage_correlation(
    links: Sequence[LinkSpec], hop_count: int, round_count: int, testbed: Testbed
) -> float:
    """Return the correlation of one remote gate's pair error. A lone pair is measured without a random wait."""
    scale_ns = math.sqrt(max(map(_compute_generation_variance, links)))
    if round_count:
        # Even a link without random waits repeats failed rounds.
        scale_ns = max(link.mean_generation_ns for link in links) * 2**round_count
    scale_ns = min(scale_ns, testbed.lifetime_ns)
    # While `count` pairs wait with both halves, the next of the other hops heralds after an exponential time.
    terms_ns = [2 * count * scale_ns / (hop_count - count) for count in range(1, hop_count)]
    # A kept input waits with both halves for the other, which has half of the hop's pairs.
    terms_ns += [scale_ns] * hop_count * (round_count > 0)
    if not any(terms_ns):
        return 0.0
    # Purification may leave storage as the only source of an error.
    fidelities = [1.0 if round_count else max(link.initial_fidelity for link in links)] * hop_count
    fidelity = compute_pair_fidelity(fidelities, sum(terms_ns), testbed.coherence_ns)
    # The fidelity falls by at most 3/4 per coherence time.
    variance = sum((0.75 * term_ns / testbed.coherence_ns) ** 2 for term_ns in terms_ns)
    return variance / (fidelity * (1 - fidelity)) if fidelity < 1 else 0.0
