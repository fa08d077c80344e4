# A Qiskit result had the exhausted shots of other points

- Finder: an independent model, testing `parameter_binds` with a `while_loop`.
- Symptom: points of 100 shots that never loop reported an `exhausted_shot_count` of 100 or 200.
- Cause: the sampler stored only the total of a program, and each of its points copied that.
- Fix: the sampler counts by point, and stores the list as an output if the total is positive. That needs no new command or state.
- Cost: one more request for such a program. A point of a program that an earlier release sampled has None, unless the total is 0.
- Test: `test_qiskit_result_has_the_count_of_its_own_point`.
