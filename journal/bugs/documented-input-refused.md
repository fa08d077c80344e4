# Documented input was refused, or lost its counts

**Found by** independent models, testing answers and clients.

| Input | Cause | Fix |
|---|---|---|
| A `delay` of 601 s | A second limit in the graph builder | One limit, of 1 hour |
| `pow(0.5) @ negctrl @ U` | The X gates counted as a target | Outer changes of basis stay outside the power |
| `CZ rec[-1] rec[-2]` | A qubit was required | It has no effect |
| Qiskit's second `delay` in OpenQASM 2 | It is exported as an opaque `delay_<number>` | That name is a delay |
| A million shots of 6 bits | Keys were bounded by the number of measurements | Also by the registers' width |
| 40 ancillas, measured one by one | Rewriting entangled them at once, so there were no counts | The circuit then runs as written |
| Only heralds, `MPAD` or assignments | "No measurement", so no counts or detection events | Any written bit is sampled |
| An empty register | Its group was missing from the keys | It is kept, as in Qiskit |
| A runaway loop that tests an array element, a `switch` or a subroutine's result | Refused only at a limit | The dry run evaluates them |
| A runaway loop that tests a bit of an integer | Refused only at a limit | The dry run evaluates it |
| A runaway loop that tests a `bit` variable, or counts a duration | Refused after 13 to 17 s | The dry run evaluates bits that have one name; durations count as integers |
| A runaway loop that tests an angle, a narrow float, `pi` or a built-in function of a sized value | Refused after 14 to 20 s | The dry run evaluates them, with the interpreter's rounding |
| A runaway loop that tests a slice, `sizeof` or a cast with a named width | Refused after up to 24 s | The interpreter evaluates the constant parts once, and the dry run the rest |
| Qiskit delays in `dt` and in seconds, beside a gate that needs synthesis | The transpiler's scheduling stage converts them to one unit | That stage is omitted |
| `(~c)[1]`, which Qiskit exports | Only a name could be indexed | So can any expression |
| `input float true` | Accepted, and read as the literal | Refused in version 3 |

**Cost.** A rewritten circuit with few shots is planned twice.

**Still refused.** `hqslib1.inc` declares `Rxxyyzz_zphase` as opaque. pytket's parser, pytket-quantinuum, PECOS and a search of public code and of Quantinuum's pages
gave no matrix. A guessed order of its rotations could answer wrongly, so it is refused as opaque, unless the source defines it. A second search found only the declaration, so the test requires that refusal.

Whether a loop ends is undecidable, so some runaway loops still run until a limit: those that test what the dry run does not evaluate, such as a slice with variable bounds, a computed duration, an aliased bit,
or an array while they also call a subroutine. An expected failure in `test_dry_run.py` shows one.

**Tests.** `tests/compiler/test_documented_input.py` and `tests/sampler/test_equivalence.py`.
