"""Declares classical variables and assigns to them, also under conditions on measured bits."""

import functools
import math
from collections.abc import Mapping, Sequence

import numpy as np

from qlease.compiler import limits
from qlease.compiler.builder import CircuitBuilder
from qlease.compiler.diagnostics import quote_text
from qlease.compiler.limits import check_limit
from qlease.compiler.qasm import words
from qlease.compiler.qasm.bit_store import BitStore
from qlease.compiler.qasm.casts import cast_value
from qlease.compiler.qasm.guards import GuardStack
from qlease.compiler.qasm.indexing import check_index, copy_array, is_slice, list_indices, select_elements
from qlease.compiler.qasm.operators import select_value
from qlease.compiler.qasm.predicates import Truth
from qlease.compiler.qasm.simplification import TautologyChecker
from qlease.compiler.qasm.symbols import SymbolTable, Variable
from qlease.compiler.qasm.values import (
    BOOL,
    FLOAT,
    INT,
    PLAIN_TYPES,
    Clbits,
    Duration,
    ScalarType,
    Value,
    Word,
    build_type_error,
    get_type,
    measure_size,
    resolve_input,
)
from qlease.compiler.swept import InputSweep, StructuralInputError, Swept, UnresolvedSwept
from qlease.model.errors import InvalidInputError

# Expansion steps per element or term of an assigned value that is not a plain number.
_ELEMENT_STEPS = 4
# Expansion steps per bit of an assignment to a `bit` variable.
_BIT_STEPS = 20
_COMPILE_TIME_TYPES = ("float", "duration", "stretch")
_PLAIN_TYPES: dict[type, ScalarType] = {int: INT, bool: BOOL}


class Variables:
    """`bindings` has a column of values for each input that has not been declared yet."""

    def __init__(
        self, builder: CircuitBuilder, symbols: SymbolTable, guards: GuardStack, bindings: Mapping[str, Sequence[float]]
    ) -> None:
        self.bits = BitStore(builder, guards)
        self.bindings = dict(bindings)
        self.sweep = InputSweep(max(map(len, bindings.values()), default=0))
        self._builder = builder
        self._symbols = symbols
        self._guards = guards
        self._tautologies = TautologyChecker()

    def declare_bits(self, name: str, size: int | None, value: Value = None) -> Clbits:
        """Declare a `bit` variable. One in the global scope is a register of the counts."""
        count = 1 if size is None else size
        is_visible = len(self._symbols.scopes) == 1
        indices = self._builder.add_register(name, count) if is_visible else self._builder.add_scratch_bits(count)
        clbits = Clbits(indices, size is not None)
        self._symbols.declare(name, clbits)
        if value is not None:
            self._assign_bits(clbits, value)
        return clbits

    def declare_variable(
        self, name: str, scalar_type: ScalarType, shape: Sequence[int], value: Value, is_constant: bool = False
    ) -> None:
        """Declare a scalar, or an array if `shape` is not empty. `value` may be None."""
        check_limit(math.prod(shape), limits.MAX_ARRAY_ELEMENTS, "elements in an array")
        variable = Variable(scalar_type, len(self._guards), self._build_array(shape), is_constant)
        if value is not None:
            variable.value = self._convert_value(variable, variable.value, [], value)
        self._symbols.declare(name, variable)

    def declare_array_reference(
        self, name: str, scalar_type: ScalarType, shape: Sequence[int | None], array: Value, is_mutable: bool
    ) -> None:
        """Declare a parameter that shares the elements of `array`. None in `shape` stands for any size."""
        element = array
        for size in shape:
            if not isinstance(element, list) or not element or size not in (None, len(element)):
                raise InvalidInputError(f"the argument for {quote_text(name)} is not an array of its shape")
            element = element[0]
        if element is not None and type(element) is not Duration:
            actual = get_type(element.column.item(0) if isinstance(element, Swept) else element)
            if actual != scalar_type and (actual, scalar_type) != (INT, ("uint", None)):
                raise InvalidInputError(
                    f"the array {quote_text(name)} has elements of type {scalar_type}, not {actual}"
                )
        # The caller declared the array, so every guard may apply to an assignment.
        self._symbols.declare(name, Variable(scalar_type, 0, array, is_constant=not is_mutable))

    def declare_input(self, name: str, scalar_type: ScalarType) -> None:
        """Declare a constant that has one value at each point of the sweep."""
        if name not in self.bindings:
            raise InvalidInputError(f"the input {quote_text(name)} has no value; bind it in the submission")
        column = np.array(self.bindings.pop(name), dtype=np.float64)
        if not 0 < len(column) == self.sweep.point_count or not np.isfinite(column).all():
            raise InvalidInputError(f"the input {quote_text(name)} needs one finite value for each point")
        value = Swept(column, name, self.sweep)
        if scalar_type != FLOAT:
            self._builder.count_bounded_steps(_ELEMENT_STEPS * len(column))
            value = value.map_points(lambda point: _convert_input(name, scalar_type, point), value)
        self._symbols.declare(name, Variable(scalar_type, 0, value, is_constant=True))

    def assign(self, name: str, position: int, subscripts: Sequence[Sequence[Value]], value: Value) -> None:
        """Assign `value` to the variable `name`, or to the part of it that `subscripts` select."""
        symbol = self._symbols.find_symbol(name, position)
        if isinstance(symbol, Clbits):
            for indices in subscripts:
                symbol = select_elements(symbol, indices)
            assert isinstance(symbol, Clbits)
            self._assign_bits(symbol, value)
            return
        if not isinstance(symbol, Variable) or symbol.is_constant:
            raise InvalidInputError(f"{quote_text(name)} is not a variable")
        if (
            type(symbol.value) is type(value)
            and not (subscripts or self._guards)
            and _PLAIN_TYPES.get(type(value)) == symbol.type
        ):
            symbol.value = value
            return
        if any(is_slice(index) for indices in subscripts[:-1] for index in indices):
            raise InvalidInputError("in the target of an assignment, only the last subscript can have a slice")
        flattened = [index for indices in subscripts for index in indices]
        if symbol.value is None:
            self._guard_initialization(symbol)
        symbol.value = self._convert_value(symbol, symbol.value, flattened, copy_array(value))

    def capture_value(self, value: Value) -> Value:
        """Return `value` in a form that later measurements do not change."""
        return self.bits.pin_value(value) if isinstance(value, Clbits | Word) else value

    def copy_value(self, value: Value) -> Value:
        """Return `value` in a form that later assignments to its elements do not change."""
        self._builder.count_steps(measure_size(value))
        return copy_array(value)

    def merge_values(self, scalar_type: ScalarType, selector: Truth, if_true: Value, if_false: Value) -> Value:
        """Return `if_true` where `selector` holds and `if_false` elsewhere, or None for two floats or durations.

        An operand without a value counts as 0.
        """
        self._builder.count_steps(_ELEMENT_STEPS)
        if isinstance(if_true, list) and isinstance(if_false, list):
            return [self.merge_values(scalar_type, selector, *pair) for pair in zip(if_true, if_false, strict=True)]
        if isinstance(selector, bool) or if_true is if_false:
            return if_true if selector else if_false
        if scalar_type.name in _COMPILE_TIME_TYPES:
            return if_true if not isinstance(if_true, Swept) and if_true == if_false else None
        zero = words.wrap_integer(scalar_type, 0)
        operands = (zero if value is None else resolve_input(value) for value in (if_true, if_false))
        merged = select_value(words.wrap_truth(selector), *operands)
        if not isinstance(merged, Word):
            return merged
        return words.build_word(merged.type, self.bits.pin_truths(merged.bits, is_loop_state=True))

    def _assign_bits(self, clbits: Clbits, value: Value) -> None:
        self._builder.count_steps(_BIT_STEPS * len(clbits.indices))
        self.bits.assign_bits(clbits.indices, words.list_bits(cast_value(get_type(clbits), resolve_input(value))))

    def _build_array(self, shape: Sequence[int]) -> Value:
        if not shape:
            return None
        self._builder.count_steps(_ELEMENT_STEPS + shape[0])
        return [self._build_array(shape[1:]) for _ in range(shape[0])]

    def _convert_value(self, variable: Variable, old: Value, indices: Sequence[Value], new: Value) -> Value:
        """Return `old` with `new` at `indices`. An array is changed in place, because subroutines share it."""
        if type(new) not in PLAIN_TYPES:
            self._builder.count_steps(_ELEMENT_STEPS * measure_size(new))
        if not isinstance(old, list):
            self._builder.count_steps(2 * (variable.type.width or 0) if indices else 0)
            return self._convert_scalar(
                variable, old, _replace_bits(variable.type, old, indices, new) if indices else new
            )
        if indices and not is_slice(indices[0]):
            positions, elements = [check_index(indices[0], len(old))], [new]
        else:
            positions = list(list_indices(indices[0], len(old)) if indices else range(len(old)))
            if not isinstance(new, list) or len(new) != len(positions):
                raise build_type_error(f"an array of {len(positions)} element(s)", new)
            elements = new
        for position, element in zip(positions, elements, strict=True):
            if old[position] is None:
                self._guard_initialization(variable, old, position)
            old[position] = self._convert_value(variable, old[position], indices[1:], element)
        return old

    def _guard_initialization(self, variable: Variable, array: list[Value] | None = None, index: int = 0) -> None:
        """Restrict the first value of `variable`, or of its element `array[index]`, when each enclosing arm ends."""

        def restrict_to_arm(selector: Value) -> None:
            if array is None:
                variable.value = self._restrict_value(variable.type, selector, variable.value)
            else:
                array[index] = self._restrict_value(variable.type, selector, array[index])

        for guard in self._guards.list_guards(variable.guard_depth):
            selector = self.capture_value(words.wrap_truth(guard.truth))
            guard.exit_callbacks.append(functools.partial(restrict_to_arm, selector))
            variable.has_guarded_initialization = True

    def _restrict_value(self, scalar_type: ScalarType, selector: Value, value: Value) -> Value:
        """Return `value` where `selector` holds and 0 elsewhere, or None if it cannot depend on measured bits."""
        if value is None or scalar_type.name in _COMPILE_TIME_TYPES:
            return None
        if isinstance(swept := value, Swept):
            try:
                value = swept.get_common_value()
            except StructuralInputError as error:
                # A sweep that uses the variable only within the arm is valid.
                return UnresolvedSwept(swept, error)
        return self.capture_value(select_value(selector, value, words.wrap_integer(scalar_type, 0)))

    def _convert_scalar(self, variable: Variable, old: Value, new: Value) -> Value:
        new = cast_value(variable.type, new)
        if len(self._guards) > variable.guard_depth and old is not None:
            if variable.type.name in _COMPILE_TIME_TYPES:
                raise InvalidInputError(f"a {variable.type} cannot be assigned under a condition on measured bits")
            selector = words.wrap_truth(self._guards.get_truth(variable.guard_depth))
            assigned = resolve_input(new)
            new = select_value(selector, assigned, resolve_input(old))
            if variable.has_guarded_initialization and isinstance(new, Word):
                new = self._fold_set_bits(new, assigned)
        return self.capture_value(new)

    def _fold_set_bits(self, merged: Word, assigned: Value) -> Value:
        """Return `merged` with True for each bit that `assigned` sets, if earlier arms set it in all other shots."""
        pairs = zip(merged.bits, words.convert_to_bits(assigned, len(merged.bits)), strict=True)
        bits = [(assigned_bit is True and self._tautologies.is_tautology(bit)) or bit for bit, assigned_bit in pairs]
        return words.build_word(merged.type, bits)


def _replace_bits(scalar_type: ScalarType, old: Value, indices: Sequence[Value], new: Value) -> Value:
    if len(indices) > 1 or scalar_type.width is None:
        raise InvalidInputError(f"a value of type {scalar_type} does not have these elements")
    bits = words.list_bits(words.wrap_integer(scalar_type, 0) if old is None else resolve_input(old))
    positions = list_indices(indices[0], len(bits))
    new = cast_value(ScalarType("bit", len(positions)) if is_slice(indices[0]) else BOOL, resolve_input(new))
    for position, bit in zip(positions, words.list_bits(new), strict=True):
        bits[position] = bit
    return words.build_word(scalar_type, bits)


def _convert_input(name: str, scalar_type: ScalarType, number: float) -> Value:
    if scalar_type.name in ("float", "angle"):
        return cast_value(scalar_type, number)
    value = cast_value(scalar_type, int(number))
    if cast_value(INT, value) != number:
        raise InvalidInputError(f"the input {quote_text(name)} has the type {scalar_type}, which cannot hold {number}")
    return value
