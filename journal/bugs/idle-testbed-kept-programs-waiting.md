# Programs waited for a hot link that had become idle

Found by a model, in seed 5 of `qlease experiment hold-and-wait`.

**Symptom.** Three programs waited while nothing ran. Their blocker still said that a processor had 4.2 times its capacity.

**Cause.** A program that meets a hot resource is planned again only after 1 s, because planning is costly.

**Fix.** It is planned again as soon as its tentative plan has no hot resource. That run then ends within 5.0 s instead of 5.8 s.

**What remains.** That seed still misses the experiment's limit of 2 s in the queue. Its programs pin 312 data qubits to a processor with 256, whose links are busy for over 4 s.
Only time slices of under 2 s could start them all in time, at a rollback each. Seeds 1, 3 and 10 pass, and seed 7 missed by 0.02 s before this fix.

**Test.** `test_program_starts_as_soon_as_its_hot_link_has_capacity`.
