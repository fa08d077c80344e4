# Exports of Cirq, PennyLane and pytket are compared with their matrices

**Problem.** [The first design](library-exporters.md) trusted each library's exporter, and patched the defects that reading it had shown. Three testers then found six more
silent errors and eleven failures of ordinary input. A library's decompositions are other code than its simulator, and nothing compared the two.

| Option | Result |
|---|---|
| Patch the three wrong decompositions | Leaves the next one, and every user's gate whose `_decompose_` and `_unitary_` disagree |
| Synthesize every gate from its matrix | Has no symbols, and changes the number of remote gates, and so every noisy result |
| Compare whole circuits | Needs a state vector of the whole width, and names no gate |
| Compare at every level of a decomposition | Built. 2,000 `PhasedXZ` and `FSim` gates took 29 s, against 5.2 s unchecked: 12 comparisons per gate |
| **Compare each gate's whole text once, and its parts only if that differs** | Chosen. 8.8 s |

The text is lowered by the product's own parser and applied to one vector of random phases, so the comparison also covers the printing of expressions and the compiler's
synthesis. Gates with symbols are compared at the user's own points. Points of our choice would leave the domain of `sqrt` or `acos`.
The common one- and two-qubit gates are not compared at each export; the tests draw them.

pytket's exporter is no longer used. Its classical operations have no matrix to compare with, and only OpenQASM 3 has inputs, where its text means something else.
PennyLane's `split_non_commuting` is replaced too: it returns 1 for the variance of an identity. A sum in one basis is evaluated from the measured bits, because
PennyLane would diagonalize `Z0 Z1 + Z1 Z2` by a three-qubit matrix, whose remote gates add noise.

**Cost.** CPU time of one export, on a loaded machine: the least of three for Cirq and pytket, and a single run for PennyLane. All of these have the same numbers of operations and of two-qubit gates as before.

| Circuit | 0.7.0, s | Now, s |
|---|---|---|
| Cirq: 10,000 `rx` and `CZ` | 0.49 | 0.67 |
| Cirq: 2,000 `PhasedXZ` and `FSim` | 5.2 | 8.8 |
| Cirq: `qft` on 30 qubits | 0.61 | 1.33 |
| Cirq: 600 gates with symbols, 50 points | 0.24 | 1.08 |
| pytket: 10,000 `Rx` and `CZ` | 0.29 | 0.14 |
| pytket: 2,000 `TK1` and `TK2` | 0.07 | 1.39 |
| pytket: 500 `PauliExpBox` on 6 qubits | 0.56 | 1.50 |
| PennyLane: 10,000 `RX` and `CZ` | 0.27 | 0.36 |
| PennyLane: 2,000 `Rot` and `IsingXY` | 0.51 | 4.5 |

**Wrong guesses.**

- That a library's simulator is always the authority. pytket 2.18 ignores the implicit swaps of a nested `CircBox`, although the box's own matrix and `DecomposeBoxes` have them. So
  a box that a circuit defines is never replaced by its simulated matrix. In one of about 700 random tapes, `default.qubit` gave a variance of 1.37 for a sum of Pauli words whose matrix gives 1.97.
- That substituting the user's own symbol objects would do. With `real=True`, Cirq raises while it extracts a controlled phase. The assumptions are now dropped first.
- That pytket's words could always have 64 bits. Five of 30 random circuits then exceeded the limits on conditions. Each operand now has only the bits that reach the target.
