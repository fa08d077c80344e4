"""Limits on the input of the compiler. docs/reference/limits.md lists them."""

from fractions import Fraction

from qlease.model.errors import LimitExceededError

# The size of a circuit's text.
MAX_SOURCE_BYTES = 64 * 2**20
# Qubits of a circuit.
MAX_QUBITS = 100_000
# Classical bits of a circuit.
MAX_CLBITS = 1_000_000
# Operations of one execution. Each takes about 100 bytes in every replica of its shard while the program is unfinished.
MAX_OPERATIONS = 1_000_000
# Noise channels of a circuit.
MAX_NOISE_CHANNELS = 2_000_000
# Targets of all noise channels together.
MAX_NOISE_TARGETS = 8_000_000
# Detectors, observables, their measurements and their coordinates together.
MAX_PARITY_TERMS = 8_000_000
# Values that depend on an `input`, over all points of a sweep.
MAX_SWEPT_VALUES = 32_000_000
# The field `executions`.
MAX_EXECUTIONS = 100_000
# The field `shots`.
MAX_SHOTS = 10_000_000
# Characters of the field `name`.
MAX_NAME_LENGTH = 256
# The field `deadline_s`.
MAX_DEADLINE_S = 30 * 86_400
# One `delay`.
MAX_DELAY_S = 3600
# The field `seed`.
MAX_SEED = 2**63 - 1
# Depth of blocks, of parentheses and of gate definitions, each on its own.
MAX_NESTING = 64
# Iterations of all loops together, and the field `max_iterations`.
MAX_LOOP_ITERATIONS = 2_000_000
# A loop is analyzed for work beyond the limits once it has this many iterations.
UNCHECKED_ITERATIONS = 32
# The rest of a loop gets a dry run once it has taken this many expansion steps.
UNCHECKED_STEPS = 200_000
# Work that may emit no operation. One step is about the time to evaluate one token.
MAX_EXPANSION_STEPS = 50_000_000
# Steps of interpreting OpenQASM beyond 1,000 (`STEPS_PER_OPERATION`) for each operation that they emit.
MAX_UNPRODUCTIVE_STEPS = 5_000_000
STEPS_PER_OPERATION = 1000
# Classical bits that the conditions of all operations read together. Each is an edge of the dependency graph.
MAX_CONDITION_READS = 4_000_000
# The lower limit on `MAX_CONDITION_READS` for a circuit whose dependency graph is built, as for every submission.
MAX_CLASSICAL_DEPENDENCIES = 1_000_000
# Terms of one condition.
MAX_CONDITION_TERMS = 100_000
# The width of an integer.
MAX_INTEGER_BITS = 4096
# Controls of one gate.
MAX_CONTROLS = 64
# The exponent of `pow`.
MAX_EXPONENT = 2**40
# Elements of an array.
MAX_ARRAY_ELEMENTS = 1_000_000
# Qubits of a gate that is given as a matrix.
MAX_MATRIX_QUBITS = 6


def check_limit(count: float | Fraction, limit: int, description: str) -> None:
    """Raise `LimitExceededError` if `count` is above `limit`."""
    if count > limit:
        raise LimitExceededError(f"the circuit exceeds the limit of {limit:,} {description}")


def check_nesting(depth: int, description: str) -> None:
    """Raise `LimitExceededError` if `depth` levels of `description` are too many."""
    if depth > MAX_NESTING:
        check_limit(depth, MAX_NESTING, f"levels of nested {description}")
