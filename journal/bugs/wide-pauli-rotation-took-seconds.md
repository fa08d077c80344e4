# Exporting a PennyLane Pauli rotation on 10 wires took 4 s

Found by a model that timed each export beside that of 0.7.0. No release had the bug.

**Cause.** The comparison used the dense matrix, which PennyLane builds for a `PauliRot` with an unoptimized `einsum`. A Trotter step has hundreds of such gates.

**Fix.** On more than 6 wires, `PauliRot`, `exp`, `evolve` and their adjoints are applied as the exponential of a sparse matrix. They are still compared.
The first attempt took 0.16 s, because PennyLane fills a buffer of 1 GiB for a sparse matrix unless it is given another size.

**Cost.** CPU time of one gate on 10 wires, in single runs: under 0.01 s in 0.7.0, 4.2 s before the fix, and 0.01 s after it. A controlled `PauliRot` on 10 wires still takes 0.6 s.

**Test.** `test_wide_pauli_rotation_is_compared_without_its_dense_matrix` in `tests/client/libraries/test_pennylane_differential.py`.
