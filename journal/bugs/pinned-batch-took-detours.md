# A pinned batch sent its own later points over detours

Found by a model that ran 48 equal points over a link that is ten times slower than the others.

**Symptom.** The first and the last points had a P(00) of 0.93, as alone, and the other 40 had 0.77.

**Cause.** On an idle testbed the route has one hop, so the programs ran side by side. Their own load then sent the later ones over three hops. The planner's rule against unexpected hops excluded pinned programs.

**Fix.** That rule now covers them: such a program is routed as on an idle testbed.

**Test.** `test_pinned_programs_side_by_side_take_no_detour`.
