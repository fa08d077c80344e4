# Relaxation is exact or absent, unless the user allows twirling

**Problem.** Release 0.6.0 twirled the relaxation of components that were too costly for the exact channel, and said so only in
`sampling_note`. An expected-failure test showed the effect: one qubit that waits two T1 inside a 61-qubit Clifford component
gave P(1) = 0.58 for about 0.14. A script that reads `counts` never sees the note.
[The earlier entry](bugs/twirled-relaxation.md) explains why no exact method is fast for such circuits.

**Options.**

| Option | Result |
|---|---|
| A Python warning beside the note | The default is still a wrong answer, and HTTP clients get no warning. |
| Refuse whenever 0.6.0 would have twirled | Also refuses programs without `shots`, which otherwise always run, and discards the exact shots that do fit. |
| Plan the exact channel like any other cost (chosen) | One path for all limits: explicit `shots` are refused with the number that fits, and omitted ones are reduced. |
| `"twirled"` always twirls | Cheaper, but worse answers for small components, and no value would reproduce the records of 0.6.0. |

So `"twirled"` is a permission, and selects exactly the plan of 0.6.0.

**Details.**
- The default budget is normally the time for 256 shots. Release 0.6.0 gave exact relaxation 30 s, so that rule would have cut programs
  from 1,024 exact shots to about 280. A circuit with damping errors keeps the 30 s.
- A batch no longer divides 60 s among all its points. Each program of it has that budget, as for any other cost.
- The sampler had a second, run-time fallback after a state reached its memory or time limit. It now needs the permission too. Otherwise the
  program completes without counts.
- The stored field is `is_twirling_allowed`, and its default is true, so a program that 0.6.0 accepted is sampled as it was planned.
- The advice names the field whenever the circuit has damping errors. Planning a second time to prove that twirling fits would double the time of a refusal.
- `rerun` does not infer the field from an old record's note, because that would twirl without a request. It has an option instead.

**Tests.** `tests/sampler/test_relaxation_field.py`, on the virtual clock and on real processes.
