# A resize into regions can fail a program that purifies (open)

- Finder: seed 3100120425 of the simulator, at 7c227ee4.
- Symptom: a program with `min_pair_fidelity` was accepted on a testbed with four communication qubits and no regions. A resize then divided the testbed, and the program failed after 60 s, with the reason.
  In seed 3100160105, an update lengthened the links' delay, and left 0.798 within reach of a program that needed 0.8.
- Cause: a program that spans regions has half of each processor's slots, and a processor that purifies and swaps needs three or four. Admission checks that only for the regions of the moment.
- Not built: refusing the resize while such a program is unfinished, as a longer lifetime is refused. Programs that arrive during the change would still fail, and a busy cluster could never get regions.
- Test: the case with four slots of `test_purifying_program_survives_the_division_of_its_route` is an expected failure. The one with eight passes.
