# Circuits of PennyLane, Cirq and pytket

This was the design up to 0.7.0. [Checked exports](checked-library-exports.md) replaced it.

The plan was one call of each library's exporter. Reading their sources showed cases in which that gives wrong counts without an error.

| Exporter | Problem | Remedy |
|---|---|---|
| Cirq 1.7 | `if (c)` precedes only the first statement of a gate that has several | The gate is exported alone, and put in a block |
| | `sympy.Eq(key, 1)` is big-endian in Cirq, and is copied to a little-endian register | The value's bits are reversed |
| | `cirq.wait` decomposes to nothing, so no qubit would relax | It becomes a `delay` |
| | A repeated key overwrites its register, where Cirq keeps every instance | Refused |
| | Angles have 10 digits, and symbols are not supported | 17 digits; gates with symbols are decomposed to four rotations, which are written here |
| PennyLane 0.45 | `postselect=0` is ignored | Refused |
| | Diagonalizing gates are appended for each observable | They are merged by wire, and a conflict is refused |
| pytket 2.18 | Symbols are undeclared, in OpenQASM 2, with fractions such as `1/3` | The header becomes version 3 with inputs, and dividends become floats |
| | `ZZPhase` with a symbol raises `TypeError` | The circuit is rebased first |

| Option | Why not |
|---|---|
| Translate each library's gates directly | Three tables of gates, which would lag behind their releases |
| Go through each library's Qiskit plugin | Three more packages, each with its own limit on Qiskit's version |
| Return counts in each library's bit order | Records, the CLI and the dashboard would show keys that depend on the client. `convert_counts` does it on request. |
| Always defer PennyLane's measurements | It replaces feed-forward by remote gates, which is another experiment on this hardware |

Installing the three takes about 10 s from a local cache, and their tests about 18 s on three cores.
