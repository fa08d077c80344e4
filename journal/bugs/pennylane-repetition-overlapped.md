# PennyLane's repetition overlapped its first pass

Found by a model that tested the libraries' noise on a real cluster.

**Symptom.** Of 40 equal values over three hops, the first ones were noisier than the rest.

**Cause.** Tapes that turn out to store pairs run again in sequence. The device waited for the first pass inside `any`, which stopped at the first such tape, so the repetition started beside the others.

**Fix.** It waits for all of them first. The Qiskit job already did.

**Test.** `test_pennylane_repeats_its_tapes_only_after_all_have_ended`.
