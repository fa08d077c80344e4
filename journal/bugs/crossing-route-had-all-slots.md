# Admission gave a route across regions twice its slots

- Finder: an independent model, testing faults with regions, on an idle cluster.
- Symptom: ten gates over five hops with `min_pair_fidelity=0.97` were accepted, used 76,000 pairs without a result, and failed after 73 s.
- Cause: the model of purification took a processor's eight slots. The backbone has four, so hops with two rounds take turns, and their storage puts that fidelity out of reach.
- Fix: a route that spans regions is modelled with the backbone's slots. The program is now refused, with the fidelity that it could have.
- Option not taken: half of the slots for every route once there are regions. That would refuse programs within one region that complete.
- Open: a crossing program's route that lies within one region is still modelled with all slots.
- Tests: `tests/purification/test_crossing_routes.py`.
