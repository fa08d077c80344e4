"""What the modules of all libraries share. It imports a library only for that library's own objects."""

import importlib
from collections.abc import Iterable, Mapping
from types import ModuleType
from typing import TYPE_CHECKING, Any

from qlease.model.errors import InvalidInputError

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

_MODULE_NAMES = {("cirq", "AbstractCircuit"): "cirq_circuits", ("pytket", "Circuit"): "pytket_circuits"}


def list_base_classes(value: object) -> set[tuple[str, str]]:
    """Return the package and the name of each class of which `value` is an instance."""
    return {(base.__module__.partition(".")[0], base.__name__) for base in type(value).__mro__}


def find_converter(circuit: object) -> ModuleType | None:
    """Return the module with `export_circuit` and `convert_counts` for a circuit of Cirq or pytket."""
    for base in list_base_classes(circuit) & _MODULE_NAMES.keys():
        return importlib.import_module(f"{__package__}.{_MODULE_NAMES[base]}")
    return None


def convert_counts(circuit: object, counts: Mapping[str, int] | None, seed: int | None = None) -> Any:
    """Return the counts of a circuit of Cirq or pytket as a `cirq.Result` or a `BackendResult`, in that bit order.

    The shots are in a random order, which `seed` determines.
    """
    if (converter := find_converter(circuit)) is None:
        raise InvalidInputError(f"circuit must be a circuit of Cirq or pytket, not {type(circuit).__name__}")
    if not counts:
        raise InvalidInputError("counts is empty; the program's sampling_note says why")
    return converter.convert_counts(circuit, counts, seed)


def name_inputs(symbol_names: Iterable[str]) -> dict[str, str]:
    """Return an OpenQASM identifier for each symbol. A symbol's own name may be that of a gate, or no identifier."""
    return {name: f"input_{index}" for index, name in enumerate(sorted(symbol_names))}


def expand_counts(counts: Mapping[str, int], seed: int | None) -> "NDArray[np.uint8]":
    """Return a row for each shot, in a random order, and a column for each bit, in the order of their declaration."""
    import numpy as np

    outcomes = np.array([list(map(int, reversed(key.replace(" ", "")))) for key in counts], np.uint8)
    return np.random.default_rng(seed).permutation(np.repeat(outcomes, list(counts.values()), axis=0))
