"""A lowered circuit: one- and two-qubit operations in columns."""

import itertools
from array import array
from collections.abc import Sequence
from enum import IntEnum
from typing import TYPE_CHECKING, Literal

import msgspec

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray


class Gate(IntEnum):
    """Operation codes. They are stored, so a value is never reassigned. Matrices follow Qiskit."""

    ID = 0
    X = 1
    Y = 2
    Z = 3
    H = 4
    S = 5
    SDG = 6
    T = 7
    TDG = 8
    SX = 9
    SXDG = 10
    RX = 11
    RY = 12
    RZ = 13
    P = 14
    U = 15
    CX = 16
    CZ = 17
    MEASURE = 18
    RESET = 19
    # The identity on one qubit. Its parameter is a duration in seconds.
    DELAY = 20


GATE_NAMES = tuple(gate.name.lower() for gate in Gate)
PARAMETER_COUNTS = tuple(
    {Gate.RX: 1, Gate.RY: 1, Gate.RZ: 1, Gate.P: 1, Gate.U: 3, Gate.DELAY: 1}.get(gate, 0) for gate in Gate
)
# The errors other than the identity on one and on two qubits, in the order of Stim's PAULI_CHANNEL_1 and _2.
PAULI_ERRORS = {count: tuple(map("".join, itertools.product("IXYZ", repeat=count)))[1:] for count in (1, 2)}


class Condition(msgspec.Struct, frozen=True, omit_defaults=True):
    """A Boolean function of classical bits.

    `equals` and `less` compare the unsigned integer in `clbits` with `value_bits`; both are least significant first
    and equally long. The other operators combine `operands`.

    Only the whole condition of a measurement has a `skipped_value`. Its bit takes that where the condition fails.
    Only a whole condition `is_in_loop`: it can skip an iteration, so a one-qubit gate's error depends on it too.
    """

    operator: Literal["equals", "less", "not", "and", "or", "xor"]
    clbits: tuple[int, ...] = ()
    value_bits: tuple[int, ...] = ()
    operands: tuple["Condition", ...] = ()
    skipped_value: "Condition | None" = None
    is_in_loop: bool = False

    def list_clbits(self) -> set[int]:
        """Return every classical bit that the condition reads."""
        return set(self.clbits).union(*(child.list_clbits() for child in self._list_children()))

    def count_terms(self) -> int:
        """Return the number of operators and compared bits, to which the work on the condition is proportional."""
        return 1 + len(self.clbits) + sum(child.count_terms() for child in self._list_children())

    def _list_children(self) -> tuple["Condition", ...]:
        return self.operands if self.skipped_value is None else (*self.operands, self.skipped_value)


class PauliChannel(msgspec.Struct, frozen=True, array_like=True):
    """Mutually exclusive errors: `errors[i]` occurs with `probabilities[i]`, and none with the remaining probability.

    Each error has one letter of "IXYZ" for each of the `qubit_count` qubits, which may be 0 or more than 2.
    """

    qubit_count: int
    errors: tuple[str, ...]
    probabilities: tuple[float, ...]


class Noise(msgspec.Struct, frozen=True, omit_defaults=True):
    """The sites of the circuit's own noise, in int32 columns. A site is no operation: it takes no time and no pair.

    Site i applies `channels[channel_indices[i]]` just before operation `positions[i]`. `qubits` concatenates the
    qubits of all sites. Unless `herald_clbits[i]` is -1, that bit is 1 exactly if one of the channel's errors occurs,
    even the identity. Nothing else writes a herald bit, and no condition reads it before its site.

    A measurement into one of `flipped_clbits` (ascending) writes the wrong value with that entry of
    `flip_probabilities` (float64), and its qubit is unaffected.
    """

    channels: tuple[PauliChannel, ...] = ()
    positions: bytes = b""
    channel_indices: bytes = b""
    herald_clbits: bytes = b""
    qubits: bytes = b""
    flipped_clbits: bytes = b""
    flip_probabilities: bytes = b""

    @property
    def site_count(self) -> int:
        return len(self.positions) // 4


class NoiseChannel(msgspec.Struct, frozen=True, array_like=True):
    """One site of `Noise` as versions up to 0.3.0 stored it. `probabilities` follows `PAULI_ERRORS`."""

    position: int
    qubits: tuple[int, ...]
    probabilities: tuple[float, ...]


class Points(msgspec.Struct, frozen=True):
    """The angles that differ between the points of a parameter sweep. A point is one value for every `input`.

    `angle_indices` (int32) lists the entries of `Circuit.parameters` that vary, and `angles` (float64) has one row of
    their values for each of `count` points. In `Circuit.parameters` those entries hold placeholders that are no
    Clifford angles, so whatever is derived from the circuit holds for every point.
    A slice of a batch of `total` points starts at its index `first`.
    """

    count: int
    angle_indices: bytes
    angles: bytes
    first: int = 0
    total: int | None = None


def tabulate_noise(sites: Sequence[NoiseChannel]) -> Noise:
    """Return `sites` in columns."""
    indices: dict[tuple[int, tuple[float, ...]], int] = {}
    channel_indices = [indices.setdefault((len(site.qubits), site.probabilities), len(indices)) for site in sites]
    return Noise(
        channels=tuple(PauliChannel(count, PAULI_ERRORS[count], probabilities) for count, probabilities in indices),
        positions=array("i", [site.position for site in sites]).tobytes(),
        channel_indices=array("i", channel_indices).tobytes(),
        herald_clbits=array("i", [-1]).tobytes() * len(sites),
        qubits=array("i", [qubit for site in sites for qubit in site.qubits]).tobytes(),
    )


class Parities(msgspec.Struct, frozen=True, omit_defaults=True):
    """Stim's detectors or observables. Stim reports each parity XOR its value in a noiseless run.

    `clbits` (int32) and `coordinates` (float64) concatenate the values of all parities, and the int32 columns
    `clbit_counts` and `coordinate_counts` hold their number for each parity. Coordinates include SHIFT_COORDS.

    `pauli_targets` (int32) has a row for each Pauli target of an observable: an operation, the Pauli (1 X, 2 Z, 3 Y),
    the observable, and a scratch bit among its `clbits`. The operation is a delay of 0 s on the target's qubit, and it
    toggles the bit in the shots whose errors so far anticommute with the Pauli.
    """

    clbit_counts: bytes = b""
    clbits: bytes = b""
    coordinate_counts: bytes = b""
    coordinates: bytes = b""
    pauli_targets: bytes = b""

    @property
    def count(self) -> int:
        return len(self.clbit_counts) // 4

    def view_pauli_targets(self) -> "NDArray[np.int32]":
        """Return the four columns of `pauli_targets`."""
        return view_int32(self.pauli_targets).reshape(-1, 4).T


class Copies(msgspec.Struct, frozen=True):
    """What rewriting added to a circuit: the qubits from `first_qubit` on and the classical bits from `first_clbit` on.

    A CX onto an unused or released qubit copies its control. A measurement into an added bit releases a qubit.
    """

    first_qubit: int
    first_clbit: int


class Circuit(msgspec.Struct, frozen=True):
    """Operations in source order. `gates` is uint8, `parameters` float64, and the other columns int32 with -1 for none.

    `parameters` concatenates each operation's `PARAMETER_COUNTS[gate]` angles. The first qubit of CX is the control.
    `registers` lists (name, size) of the classical registers in declaration order; classical bits past their total
    size are scratch bits and appear in no count. Every bit starts at 0.

    `computed_bits` lists (classical bit, condition). After the last operation every such condition is evaluated, and
    then each bit takes the value of its condition. Counts, `detectors` and `observables` read the bits after that.

    `noiseless_operations` (int32, ascending) only store a classical value, so they take no time and get no noise.
    Only stored programs of prereleases of 0.6.0 have them.

    `exhaustion` holds, before `computed_bits` apply, in the shots in which `max_iterations` stopped a loop.
    """

    qubit_count: int
    clbit_count: int
    registers: tuple[tuple[str, int], ...]
    gates: bytes
    first_qubits: bytes
    second_qubits: bytes
    clbits: bytes
    condition_indices: bytes
    parameters: bytes
    conditions: tuple[Condition, ...] = ()
    noise: Noise = Noise()
    computed_bits: tuple[tuple[int, Condition], ...] = ()
    detectors: Parities = Parities()
    observables: Parities = Parities()
    # Only in circuits that versions up to 0.3.0 stored. Decoding converts it to `noise`.
    noise_channels: tuple[NoiseChannel, ...] = ()
    points: Points | None = None
    copies: Copies | None = None
    noiseless_operations: bytes = b""
    exhaustion: Condition | None = None

    def __post_init__(self) -> None:
        if self.noise_channels:
            msgspec.structs.force_setattr(self, "noise", tabulate_noise(self.noise_channels))

    @property
    def operation_count(self) -> int:
        return len(self.gates)

    def count_condition_terms(self) -> int:
        """Return the total size of `conditions` and `computed_bits`."""
        computed_conditions = (condition for _, condition in self.computed_bits)
        return sum(map(Condition.count_terms, itertools.chain(self.conditions, computed_conditions)))


def view_int32(column: bytes) -> "NDArray[np.int32]":
    """Return a read-only array over an int32 column."""
    # Clients import this module for its types, and NumPy is a quarter of their start-up time.
    import numpy as np

    return np.frombuffer(column, dtype=np.int32)
