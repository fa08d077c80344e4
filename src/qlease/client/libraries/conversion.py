"""What the modules of all libraries share. It imports a library only for that library's own objects."""

import importlib
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from types import ModuleType
from typing import TYPE_CHECKING, Any

from qlease.model.errors import InvalidInputError

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

_MODULE_NAMES = {("cirq", "AbstractCircuit"): "cirq_circuits", ("pytket", "Circuit"): "pytket_circuits"}
_MAX_DESCRIPTION_LENGTH = 200
_MAX_CAUSE_LENGTH = 800


def list_base_classes(value: object) -> set[tuple[str, str]]:
    """Return the package and the name of each class of which `value` is an instance."""
    return {(base.__module__.partition(".")[0], base.__name__) for base in type(value).__mro__}


def find_converter(circuit: object) -> ModuleType | None:
    """Return the module with `list_symbol_names`, `export_circuit` and `convert_counts` for Cirq or pytket."""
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
    if not isinstance(counts, Mapping):
        raise InvalidInputError(f"counts must be the mapping of one program or point, not {type(counts).__name__}")
    return converter.convert_counts(circuit, counts, seed)


@contextmanager
def convert_library_errors(subject: object) -> Iterator[None]:
    """Raise `InvalidInputError` that names `subject` for any error. A nested use adds the name of its own subject.

    Exporting runs the library's code and that of the user's own gates, so no list of their error types is complete.
    """
    try:
        yield
    except MemoryError:
        raise
    except Exception as error:
        error_type = type(error) if isinstance(error, InvalidInputError) else InvalidInputError
        cause = str(error) if isinstance(error, InvalidInputError) else f"{type(error).__name__}: {error}"
        description = " ".join(str(subject).split())[:_MAX_DESCRIPTION_LENGTH]
        raise error_type(
            f"cannot export {description}: {cause.removeprefix('cannot export ')[-_MAX_CAUSE_LENGTH:]}"
        ) from error


def name_inputs(symbol_names: Iterable[str]) -> dict[str, str]:
    """Return an OpenQASM identifier for each symbol. A symbol's own name may be that of a gate, or no identifier."""
    return {name: f"input_{index}" for index, name in enumerate(sorted(symbol_names))}


def expand_counts(counts: Mapping[str, int], seed: int | None) -> "NDArray[np.uint8]":
    """Return a row for each shot, in a random order, and a column for each bit, in the order of their declaration."""
    import numpy as np

    outcomes = np.array([list(map(int, reversed(key.replace(" ", "")))) for key in counts], np.uint8)
    return np.random.default_rng(seed).permutation(np.repeat(outcomes, list(counts.values()), axis=0))
