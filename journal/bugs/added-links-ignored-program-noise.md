# A program's own `initial_fidelity` did not apply to an added link's budget

- Finder: seed 3150100160 of the simulator, at 14594cb3. No release has the bug.
- Symptom: a program with `min_pair_fidelity` 0.8 and its own `noise` resumed on links that an update had added, and three of its gates had 0.79.
- Cause: [the fix for added links](purification-on-added-links.md) gave the planner and the devices the testbed's fidelity for them. Results use the program's `noise`, as on any link.
- Fix: from protocol version 10 on, the program's pair noise names that value, and added links get it.
- Test: `test_minimum_fidelity_holds_on_an_added_link_with_the_programs_own_noise`. Without the fix, one case has a gate of 0.75 under a minimum of 0.81, and in the other the program fails.
