"""The statements of OpenQASM 2 and 3. Expressions are closures."""

from dataclasses import dataclass, field

from qlease.compiler.qasm.expressions import Expression


@dataclass(slots=True)
class Statement:
    """`position` is an offset in the source. `step_count` is the work of one run, without nested statements."""

    position: int = field(default=0, kw_only=True)
    step_count: int = field(default=0, kw_only=True)


@dataclass(slots=True)
class Ignored(Statement):
    """A statement without effect, such as a barrier. Its `operands` must still be qubits."""

    operands: list[Expression]


@dataclass(slots=True)
class GateCall(Statement):
    """`modifiers` lists (keyword, argument) in source order."""

    name: str
    modifiers: list[tuple[str, Expression | None]]
    arguments: list[Expression]
    operands: list[Expression]


@dataclass(slots=True)
class GateDeclaration(Statement):
    """`body` is None for an opaque gate. `names` lists (identifier, position) for every reference in the body."""

    name: str
    parameter_names: list[str]
    qubit_names: list[str]
    body: list[Statement] | None
    names: list[tuple[str, int]]


@dataclass(slots=True)
class Measurement(Statement):
    qubits: Expression
    clbits: Expression | None


@dataclass(slots=True)
class Reset(Statement):
    operands: list[Expression]


@dataclass(slots=True)
class Declaration(Statement):
    """`type_name` is `qubit`, `let`, `array` or a classical type. `size` is a register size or a width in bits."""

    type_name: str
    size: Expression | None
    name: str
    initializer: Expression | Measurement | None
    is_constant: bool = False


@dataclass(slots=True)
class Assignment(Statement):
    name: str
    value: Expression


@dataclass(slots=True)
class Block(Statement):
    body: list[Statement]


@dataclass(slots=True)
class Branch(Statement):
    """An `if` with its `else if` and `else` arms, as (condition, body)."""

    arms: list[tuple[Expression, list[Statement]]]


@dataclass(slots=True)
class Switch(Statement):
    """`cases` lists (labels, body). The default case is last and has no labels."""

    subject: Expression
    cases: list[tuple[list[Expression], list[Statement]]]


@dataclass(slots=True)
class ForLoop(Statement):
    type_name: str | None
    name: str
    values: Expression
    body: list[Statement]


@dataclass(slots=True)
class WhileLoop(Statement):
    condition: Expression
    body: list[Statement]


@dataclass(slots=True)
class Jump(Statement):
    """`break` or `continue`."""

    keyword: str
