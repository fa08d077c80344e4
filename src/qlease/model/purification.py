"""Bell-diagonal states and their purification by DEJMPS. The functions accept floats or NumPy arrays.

A *state* has the expectation values of the pair's three stabilizers XX, -YY and ZZ. All three equal the Werner
parameter in a Werner state. Storage multiplies them by one factor, and a swap multiplies those of its two pairs.
"""

from bisect import bisect_right
from collections.abc import Iterable, Mapping, Sequence
from itertools import groupby
from typing import Any, Final

import msgspec

from qlease.model.portable_math import compute_exp
from qlease.model.testbed import Testbed

State = tuple[Any, Any, Any]

MAX_ROUND_COUNT: Final = 2
MAX_PAIR_COUNT: Final = 1 << MAX_ROUND_COUNT
# The inputs of a hop's rounds are its pairs in the order of their births, and then the outputs of the first rounds.
# Each even input is kept, and the next is measured. This has the pair that holds each input.
INPUT_PAIRS: Final = (0, 1, 2, 3, 0, 2)


class PairNoise(msgspec.Struct, frozen=True):
    """The noise of a program's pairs, which later versions of the testbed do not change.

    The links below `link_stops[i]`, from the previous stop on, have `initial_fidelities[i]`.
    `program_fidelity` is the `initial_fidelity` of the program's `noise`, which later links have too.
    """

    coherence_ns: int
    link_stops: tuple[int, ...]
    initial_fidelities: tuple[float, ...]
    program_fidelity: float | msgspec.UnsetType = msgspec.UNSET

    @property
    def link_count(self) -> int:
        return self.link_stops[-1] if self.link_stops else 0

    def has_link(self, link: int) -> bool:
        return link < self.link_count

    def get_initial_fidelity(self, link: int) -> float:
        return self.initial_fidelities[bisect_right(self.link_stops, link)]


def extract_pair_noise(testbed: Testbed, numbered_links: Iterable[tuple[int, int]] | None = None) -> PairNoise:
    """`numbered_links` gives the links another order. Those that `testbed` lacks have its default fidelity."""
    values, stops, fidelities = [link.initial_fidelity for link in testbed.links], [0], []
    if numbered_links is not None:
        declared = {frozenset(link.ends): link.initial_fidelity for link in testbed.links}
        values = [declared.get(frozenset(ends), testbed.spec.initial_fidelity) for ends in numbered_links]
    for fidelity, links in groupby(values):
        stops.append(stops[-1] + len(list(links)))
        fidelities.append(fidelity)
    return PairNoise(testbed.coherence_ns, tuple(stops[1:]), tuple(fidelities))


def add_later_links(noise: PairNoise, testbed: Testbed, first_fidelities: Mapping[int, float] = {}) -> PairNoise:
    """Return `noise` with the fidelities of the links that `testbed` has gained since the program's version.

    `first_fidelities` has, by link, those that were added with another fidelity than `testbed` gives them.
    """
    stops, fidelities = [*noise.link_stops], [*noise.initial_fidelities]
    later_links = enumerate(testbed.links[noise.link_count :], noise.link_count)
    values = (first_fidelities.get(index, link.initial_fidelity) for index, link in later_links)
    for fidelity, links in groupby(noise.program_fidelity or value for value in values):
        stops.append((stops[-1] if stops else 0) + len(list(links)))
        fidelities.append(fidelity)
    return PairNoise(noise.coherence_ns, tuple(stops), tuple(fidelities))


def count_required_slots(round_count: int, is_swapping: bool) -> int:
    """Return the communication qubits that a processor needs. One that swaps also holds the other link's output."""
    return round_count + 1 + is_swapping


def decay_state(state: State, storage_ns: Any, coherence_ns: float) -> State:
    """`storage_ns` is summed over the halves."""
    return scale_state(state, compute_exp(-storage_ns / coherence_ns))


def scale_state(state: State, factor: Any) -> State:
    return state[0] * factor, state[1] * factor, state[2] * factor


def purify_states(kept: State, measured: State) -> tuple[Any, State]:
    """Return the probability that a round succeeds, and the state of the kept pair then."""
    (x, y, z), (other_x, other_y, other_z) = kept, measured
    norm = 1 + y * other_y
    return norm / 2, ((x * other_x + z * other_z) / norm, (x * other_z + z * other_x) / norm, (y + other_y) / norm)


def compute_state_fidelity(state: State) -> Any:
    return (1 + state[0] + state[1] + state[2]) / 4


def compute_error_probabilities(state: State) -> State:
    """Return the probabilities of a Z, an X and a Y error of the pair."""
    x, y, z = state
    return (1 - x - y + z) / 4, (1 + x - y - z) / 4, (1 - x + y - z) / 4


def compute_purified_state(werner_parameter: Any, storages_ns: Sequence[Any], coherence_ns: float) -> State:
    """Return the output of a hop's rounds, given the storage time of each of their inputs."""
    states = [(werner_parameter,) * 3] * (len(storages_ns) // 2 + 1)
    for kept in range(0, len(storages_ns), 2):
        inputs = (decay_state(states[index], storages_ns[index], coherence_ns) for index in (kept, kept + 1))
        states.append(purify_states(*inputs)[1])
    return states[-1]
