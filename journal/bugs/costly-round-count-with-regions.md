# With regions, a minimum fidelity got a costly number of rounds (open)

- **Finder:** an independent tester, a model, on an idle grid of 192 processors with two regions.
- **Symptom:** 100 gates over three hops inside one region with `min_pair_fidelity=0.97` got one round, and took 7,000 heralds and 11 s. Two rounds took 2,000 heralds and 3 s. The fidelities were right.
- **Cause:** with regions, `RouteModel.count_purifying_slots` assumes the backbone's half of the slots for every route. Two rounds on four slots take turns, so they look costlier than one.
- **Not fixed.** A region can lend half of its slots at any time, so the choice and the check of feasibility would need different slot counts.
- **Test:** `test_regions_do_not_change_the_round_count_of_a_route_inside_one` is an expected failure.
