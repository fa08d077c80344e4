# Relaxation was approximated silently, and later operations changed it

**Found by** a comparison with Aer, and by an independent model, testing answers. Counts were called exact, but differed from exact
relaxation by 0.03-0.13. A delay of 1 ns after the last measurement changed P(1) from 0.135 to 0.569.

**Cause.** Every method drew only Pauli errors. The one exact case was a classical flip after a measurement whose qubit and bit
nothing used later.

**Fix.**
- Decay before any unconditional measurement is an error that sets the bit and the qubit to 0. The stabilizer method does that with
  one AND on its frames, so it is exact in every method, whatever follows.
- Any other wait is amplitude damping of strength s in a share p of the shots, and Z errors. The greatest s that T2 allows keeps p
  near t / T1, so shots still share simulations. The branching sampler applies the Kraus operators to all four kinds of state.
- If T2 <= T1, s is 1, so the damping is a reset. The stabilizer method then runs Stim's tableau once for each pattern of resets, and still
  updates the frames of up to 1,024 shots together. A frame alone cannot do it, because a reset changes the stabilizer group.
- Where a Z error stays a product of Z errors until measurements or resets absorb it, T2 changes no count, so that wait gets T2 = T1 and is a reset too.
  With `t1_ms` alone, repetition codes of distance 25 and 49 were twirled, and are now exact.
- The plan decides for each independent component, cheapest first, until the budget is spent. For the others (`twirled_qubits`), and for programs
  of earlier releases, `sampling_note` says "approximate counts". Copies are still removed if only components without copies are damped.

**Why the rest stays approximate.** With T2 > T1, a wait of t takes |+> to the Bloch vector x = exp(-t / T2), z = 1 - exp(-t / T1), so x + z > 1.
That is outside the octahedron of stabilizer states, so no mixture of Clifford operations is this channel. Every such state can be distilled to a magic state
(Reichardt, "Quantum universality from magic states distillation applied to CSS codes", 2005). Clifford gates, feed-forward and delays on one processor with T1,
beside a noiseless one, are therefore universal, and a polynomial exact sampler for them would simulate any quantum computer. The same holds for a wide
non-Clifford component at any T2.
With T2 <= T1 the limit is the CPU budget alone, and fewer shots are exact. One case of `test_relaxation_is_exact_within_a_wide_clifford_component` shows the rest.

**Failed attempt: a sum over stabilizer states.** A prototype kept a sparse vector in the Clifford frame, and dropped amplitudes below 1e-8. Without a decay, each wait
still applies a I + b Z, which can double the terms. One trajectory of that test's circuit (1,141 waits, T2 = 2 T1), without its measurements, one run each:

| T1 | Median decay of a wait | Terms | CPU seconds |
|---|---|---|---|
| 100 ms | 0.0001 | 26,332 | 1.2 |
| 10 ms | 0.001 | 1.6 million, when stopped at wait 1,066 | 60 |
| 1 ms | 0.01 | 4 million, when stopped at wait 324 | 19 |

Even in the first row, about 15% of the shots have a decay in a short wait and need their own trajectory, so 1,000 shots would take three times the budget.

**Other routes.** Independent components, and trajectories of a sparse vector or a matrix-product state, are in the fix. Damping cannot be moved to the
measurement past a `cx` or `cz`, because the time of the decay decides what the other qubit gets. Quasiprobabilities give expectation values, not counts.

**Cost.** CPU seconds on `superconducting`, one run each on a busy machine, with the plan's estimate in parentheses. Surface codes of d rounds and
1,024 shots: d = 3 0.05 (0.06), d = 5 0.6 (0.5), d = 9 7.7 (15); d = 15 exceeds the budget. d = 3 with 100,000 shots 4.1 (4.7). Sixty qubits with 480 random CZ and
10,000 shots 8.2 (5.0). Planning took up to 0.65 s. Batches with exact relaxation between gates are sampled point by point. Seeded counts differ from those of 0.5.0.
On the virtual clock with two processors, whole runs of those repetition codes take 6.5 and 35 s instead of 0.5 and 1.9 s; with one processor, 0.4 and 1.3 s instead of 0.3 and 1.2 s.
A stored program has one more optional field.

**Tests.** `tests/sampler/test_relaxation.py` requires Aer's exact distribution and rejects the twirled one; `test_equivalence.py`
runs whole programs. The first version failed for rewritten Stim circuits, whose copies and added bits are now simulated.
