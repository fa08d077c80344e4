"""The statements of OpenQASM 2 and 3. Expressions are closures."""

from dataclasses import dataclass, field
from typing import NamedTuple

from qlease.compiler.gates.factor import Matrix
from qlease.compiler.qasm.expressions import Assignment, Expression, Reference, TypeSyntax
from qlease.model.circuit import PauliChannel


@dataclass(slots=True)
class Statement:
    """`position` is an offset in the source. `step_count` is the work of one run, without nested statements.

    `has_calls` says that the statement or one nested in it calls a subroutine.
    """

    position: int = field(default=0, kw_only=True)
    step_count: int = field(default=0, kw_only=True)
    has_calls: bool = field(default=False, kw_only=True)

    def list_bodies(self) -> list[list["Statement"]]:
        """Return the blocks that the statement may run."""
        if isinstance(self, Branch | Switch):
            return [body for _, body in self.arms]
        return [self.body] if isinstance(self, BlockStatement | ForLoop | WhileLoop) else []


@dataclass(slots=True)
class Ignored(Statement):
    """A statement without effect, such as a barrier. Its `operands` must still be qubits.

    A barrier without operands names every qubit.
    """

    operands: list[Expression]
    is_barrier: bool = False


@dataclass(slots=True)
class Include(Statement):
    file_name: str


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
class MatrixGate(Statement):
    matrix: Matrix
    operands: list[Expression]


@dataclass(slots=True)
class NoiseCall(Statement):
    channel: PauliChannel
    operands: list[Expression]


@dataclass(slots=True)
class ResultRequest(Statement):
    """`bases` lists (observable, qubits) to measure at the end of the program. None stands for all qubits."""

    bases: list[tuple[str, Expression | None]]


@dataclass(slots=True)
class MeasureStatement(Statement):
    qubits: Expression
    target: Reference | None


@dataclass(slots=True)
class Reset(Statement):
    operands: list[Expression]


@dataclass(slots=True)
class Delay(Statement):
    """Without `operands` it applies to all qubits."""

    duration: Expression
    operands: list[Expression]


@dataclass(slots=True)
class Declaration(Statement):
    """`modifier` is `const`, `input` or empty."""

    type: TypeSyntax
    name: str
    initializer: Expression | MeasureStatement | None = None
    modifier: str = ""


@dataclass(slots=True)
class Alias(Statement):
    name: str
    value: Expression


@dataclass(slots=True)
class AssignmentStatement(Statement):
    """If the statement only adds to its target or subtracts from it, `step_names` are the identifiers of the amount."""

    target: Reference
    value: Expression
    step_names: set[str] | None
    evaluate_assignment: Assignment


class Parameter(NamedTuple):
    type: TypeSyntax
    name: str
    is_mutable: bool


@dataclass(slots=True)
class Subroutine(Statement):
    name: str
    parameters: list[Parameter]
    return_type: TypeSyntax | None
    body: list[Statement]


@dataclass(slots=True)
class SubroutineCall(Statement):
    subroutine: Subroutine
    call: Expression


@dataclass(slots=True)
class Return(Statement):
    value: Expression | MeasureStatement | None


@dataclass(slots=True)
class BlockStatement(Statement):
    """Braces, or a `box`, which may have a `duration`."""

    body: list[Statement]
    duration: Expression | None = None


class Comparison(NamedTuple):
    """The condition `name symbol bound`, where `bound` reads `bound_names`."""

    name: str
    symbol: str
    bound: Expression
    bound_names: set[str]


@dataclass(slots=True)
class Branch(Statement):
    """An `if` with its `else if` and `else` arms, as (condition, body).

    The first condition reads `names`. Within a loop, `counter` is that condition if it is one comparison.
    """

    arms: list[tuple[Expression, list[Statement]]]
    names: set[str]
    counter: Comparison | None


@dataclass(slots=True)
class Switch(Statement):
    """`arms` lists (labels, body). The default case is last and has no labels."""

    subject: Expression
    arms: list[tuple[list[Expression], list[Statement]]]


@dataclass(slots=True)
class ForLoop(Statement):
    """`value_names` are the identifiers in `values`."""

    type: TypeSyntax | None
    name: str
    values: Expression
    value_names: set[str]
    values_have_calls: bool
    body: list[Statement]


@dataclass(slots=True)
class WhileLoop(Statement):
    """`counter` is the condition if that is one comparison."""

    condition: Expression
    condition_names: set[str]
    condition_has_calls: bool
    counter: Comparison | None
    body: list[Statement]


@dataclass(slots=True)
class Jump(Statement):
    """`break` or `continue`."""

    keyword: str
