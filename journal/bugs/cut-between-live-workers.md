# A cut between two live workers failed programs beside an idle spare

- Finder: an independent model, dropping the packets between single pairs of nodes.
- Symptom: a cut between a controller and one executor, or between the backbone and a regional controller, took the links between them down. Programs that needed them failed after 60 s.
  Slots that were lent across the cut stopped a healthy link too.
- Cause: a neighbor's word took down only links, because either end may be at fault. So neither end ever moved.
- Fix: `WorkerCuts` chooses the end, and `PathProbe` tests through the other end's node that the adopter has a path that the present node lacks. The home is probed before the return.
  See [the decision](../partial-partitions.md). It needs no new message, so it applies under protocol version 9 too.
- Cost: a cut of more than 4 s moves a worker, which rolls back all of its programs, and again at its return.
- Tests: `tests/catalog/test_cut_paths.py`.
