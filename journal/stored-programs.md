# What is stored of a program

**Problem.** A replica stored 78 bytes per remote operation of `adjacent`, and 37 were the program. `benchmarks/stored_bytes.py` gives the split, with SQLite's
indexes, digest tree and unused space as overhead. The catalog stores nothing for a program.

| Bytes per remote operation | Program | Results | Pairs | Status and counts | Overhead | Total |
|---|---|---|---|---|---|---|
| `adjacent`, before | 37.1 | 33.7 | 4.0 | 0.4 | 3.1 | 78.3 |
| `adjacent`, after | 6.5 | 33.7 | 4.0 | 0.4 | 2.8 | 47.5 |
| `mixed`, before | 36.9 | 35.2 | 6.5 | 0.4 | 3.5 | 82.5 |
| `mixed`, after | 6.3 | 35.2 | 6.5 | 0.4 | 3.0 | 51.4 |

A small program (20 to 100 operations, 4 of them remote, 1,024 shots) went from 4.9 to 4.5 kB: 1.3 kB of program and 1.6 kB of overhead.

I expected the circuit's int32 columns to be the cost. They were 8.5 bytes. The graph of the Pauli frame was 26, though the compiler derives it from the circuit, and the
blob has it a second time in a section that lives only in memory. The sampler tested the stored copy only for being empty. Where it needs the
graph, for a schedule, it fetches the other sections anyway.

| The stored section, bytes per remote operation | `adjacent` | `mixed` | `algorithms` |
|---|---|---|---|
| Before | 37.0 | 36.7 | 32.0 |
| Without the frame | 9.5 | 9.3 | 12.1 |
| That with Zstandard level 9, or with xz | 8.8, 7.0 | 8.6, 6.9 | 9.1, 7.4 |
| Without the frame, operands in byte planes of the least width | 7.2 | 7.0 | 10.3 |
| **And only for the gates that have the operand** | 6.4 | 6.3 | 10.2 |
| And each column compressed by itself | 5.8 | 5.7 | 9.9 |
| And with the better of Zstandard and plain Huffman coding | 5.7 | 5.5 | 9.9 |

The last two rows gain 1% of the total for a second layer of compression, and would hide the section's size from the cost of a batch. What remains is mostly the
random choice of qubits. So the target of 45 bytes is missed by 2.5 on `adjacent`, and the rest must come from the result pages. Those also repeat each operation's gate and qubits.

**Sharing equal circuits** was not built. No two circuits of these workloads are equal, an optimizer's differ in their angles, and a batch stores its circuit
once per program, not per point. It could gain at most the 14% that the program now takes, for reference counts in a state machine that cannot read its store.

**Formats.** The section starts with a version byte. One without it is a `CompiledProgram` of an earlier release, and stays as it is on disk. A program of ledger formats
1 and 2 is still converted to that earlier form, so that a replay writes the same row as before.

**Moving to an archive.** The section is self-contained, and its pieces are checksummed frames with a digest in the program's status row. They can be copied to an
object unchanged. Small programs should share an object, because their rows' overhead exceeds their circuit.
