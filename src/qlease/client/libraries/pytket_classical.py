"""Writes the classical operations of a pytket circuit in OpenQASM 3.

As in the assignments of OpenQASM 2, the operands and intermediate values of a register expression are words of 64 bits,
and only the assignment truncates. OpenQASM 3 would wrap each value around at the width of its registers.
"""

from collections.abc import Collection, Sequence
from typing import Any

from pytket import Circuit, OpType
from pytket.circuit import BitRegister, ClBitVar, ClExpr, ClOp, ClRegVar, Op

from qlease.model.errors import InvalidInputError

_WORD_WIDTH = 64
_BIT_TEMPLATES = {
    ClOp.BitAnd: "{} && {}",
    ClOp.BitOr: "{} || {}",
    ClOp.BitXor: "{} != {}",
    ClOp.BitEq: "{} == {}",
    ClOp.BitNeq: "{} != {}",
    ClOp.BitNot: "!{}",
    ClOp.BitZero: "false",
    ClOp.BitOne: "true",
}
# No bit of their result depends on a higher bit of an operand, other than the count of a shift.
_MODULAR_TEMPLATES = {
    ClOp.RegAnd: "{} & {}",
    ClOp.RegOr: "{} | {}",
    ClOp.RegXor: "{} ^ {}",
    ClOp.RegAdd: "{} + {}",
    ClOp.RegSub: "{} - {}",
    ClOp.RegMul: "{} * {}",
    ClOp.RegLsh: "{} << {}",
    ClOp.RegNot: "~{}",
    ClOp.RegNeg: "-{}",
    ClOp.RegZero: "0",
    ClOp.RegOne: "-1",
}
_REGISTER_TEMPLATES = _MODULAR_TEMPLATES | {
    ClOp.RegRsh: "{} >> {}",
    ClOp.RegDiv: "{} / {}",
    ClOp.RegPow: "{} ** {}",
    ClOp.RegEq: "{} == {}",
    ClOp.RegNeq: "{} != {}",
    ClOp.RegLt: "{} < {}",
    ClOp.RegGt: "{} > {}",
    ClOp.RegLeq: "{} <= {}",
    ClOp.RegGeq: "{} >= {}",
}
_OPERATIONS_BY_TRUTH_TABLE = {"0001": ClOp.BitAnd, "0111": ClOp.BitOr, "0110": ClOp.BitXor, "10": ClOp.BitNot}


class ClassicalFormatter:
    """`references` has the text of each bit. A register's own name may be a keyword, or no identifier."""

    def __init__(self, registers: Sequence[BitRegister]) -> None:
        self._registers = {f"c{number}": register for number, register in enumerate(sorted(registers, key=_get_name))}
        self.references = {
            bit: f"{name}[{index}]" for name, register in self._registers.items() for index, bit in enumerate(register)
        }
        self._register_names = {
            tuple(self.references[bit] for bit in register): name for name, register in self._registers.items()
        }
        self._variable_count = 0

    def format_declarations(self, counted_names: Collection[str]) -> str:
        """Only a `bit` declaration appears in the counts."""
        return "".join(
            f"bit[{register.size}] {name};\n"
            if register.name in counted_names
            else f"uint[{register.size}] {name} = 0;\n"
            for name, register in self._registers.items()
        )

    def format_operation(self, operation: Op, bits: list[str]) -> str:
        match operation.type:
            case OpType.SetBits:
                return "".join(f"{bit} = {int(value)};\n" for bit, value in zip(bits, operation.values, strict=True))
            case OpType.CopyBits:
                sources, targets = bits[: operation.n_inputs], bits[operation.n_inputs :]
                return "".join(f"{target} = {source};\n" for source, target in zip(sources, targets, strict=True))
            case OpType.RangePredicate:
                value = self._format_register(bits[:-1])
                if operation.lower == operation.upper:
                    return f"{bits[-1]} = {value} == {operation.lower};\n"
                return f"{bits[-1]} = {value} >= {operation.lower} && {value} <= {operation.upper};\n"
            case OpType.ExplicitPredicate | OpType.ExplicitModifier if kind := _find_logic_operation(
                operation, len(bits)
            ):
                template = _BIT_TEMPLATES[kind]
                return f"{bits[-1]} = {template.format(*(f'bool({bit})' for bit in bits))};\n"
            case OpType.MultiBit:
                basic = operation.basic_op
                size = basic.n_inputs + basic.n_input_outputs + basic.n_outputs
                return "".join(
                    self.format_operation(basic, bits[start : start + size]) for start in range(0, len(bits), size)
                )
            case OpType.ClExpr:
                return self._format_assignment(operation.expr, bits)
        raise InvalidInputError(f"{operation.type.name} is not supported")

    def _format_assignment(self, wired: Any, bits: list[str]) -> str:
        word_width = max([_WORD_WIDTH, len(wired.output_posn), *map(len, wired.reg_posn.values())])

        def format_term(term: Any, width: int | None) -> str:
            """Return the `width` low bits of `term`, or its truth for None."""
            if isinstance(term, ClExpr):
                template = _BIT_TEMPLATES.get(term.op) or _REGISTER_TEMPLATES[term.op]
                if len(term.args) != (count := template.count("{}")):
                    raise InvalidInputError(f"{term.op.name} takes {count} operands, not {len(term.args)}")
                text = template.format(*map(format_term, term.args, _list_operand_widths(term, width, word_width)))
            elif isinstance(term, ClRegVar):
                text = self._format_register([bits[index] for index in wired.reg_posn[term.index]])
            else:
                text = bits[wired.bit_posn[term.index]] if isinstance(term, ClBitVar) else str(term)
            return f"bool({text})" if width is None else f"uint[{width}]({text})"

        targets = [bits[index] for index in wired.output_posn]
        # The variable holds the value while the targets, which the expression may read, are written.
        self._variable_count += 1
        name = f"value{self._variable_count}"
        writes = "".join(f"{target} = {name}[{index}];\n" for index, target in enumerate(targets))
        return f"uint[{len(targets)}] {name} = {format_term(wired.expr, len(targets))};\n{writes}"

    def _format_register(self, bits: list[str]) -> str:
        """Return the value of `bits`, of which the first is the least significant."""
        if name := self._register_names.get(tuple(bits)):
            return f"uint[{len(bits)}]({name})"
        return f"({' | '.join(f'uint[{len(bits)}]({bit}) << {index}' for index, bit in enumerate(bits))})"


def _list_operand_widths(expression: ClExpr, width: int | None, word_width: int) -> tuple[int | None, int | None]:
    """Return how many low bits of each operand decide the `width` low bits of `expression`.

    A whole word of measured bits would soon exceed the limits on conditions.
    """
    if expression.op in _BIT_TEMPLATES:
        return None, None
    if width and expression.op in _MODULAR_TEMPLATES:
        return width, word_width if expression.op == ClOp.RegLsh else width
    if width and expression.op == ClOp.RegRsh and isinstance(count := expression.args[1], int):
        return min(width + count, word_width), word_width
    return word_width, word_width


def _find_logic_operation(operation: Op, bit_count: int) -> ClOp | None:
    """Identify `operation` by its truth table, which only its serialization has. Its name is the user's choice."""
    (command,) = Circuit(0, bit_count).add_gate(operation, list(range(bit_count))).to_dict()["commands"]
    return _OPERATIONS_BY_TRUTH_TABLE.get("".join(str(int(value)) for value in command["op"]["classical"]["values"]))


def _get_name(register: BitRegister) -> str:
    return str(register.name)
