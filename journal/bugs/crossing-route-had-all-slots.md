# Admission gave a route across regions twice its slots

- Finder: an independent model, testing faults with regions, on an idle cluster.
- Symptom: ten gates over five hops with `min_pair_fidelity=0.97` were accepted, used 76,000 pairs without a result, and failed after 73 s.
- Cause: the model of purification took a processor's eight slots. The backbone has four, so hops with two rounds take turns, and their storage puts that fidelity out of reach.
- Fix: a route that spans regions is modelled with the backbone's slots. The program is now refused, with the fidelity that it could have.
- That fix was too narrow. A tester then showed the same failure for a program within one region, once another user's crossing program had borrowed its processors' slots:
  4 of 10 results from 145,658 pairs, also with an admitted deadline. So with regions every route is now modelled with the backbone's slots.
- Cost: a minimum that needs all eight slots (0.961 to 0.976 on five hops) is refused on a testbed with regions, although it completed there while no crossing program ran.
- Tests: `tests/purification/test_crossing_routes.py`.
