# Noise per program

A shared cluster had one noise model, so a study of T1 or of the link fidelity needed a private one.

## Where the noise is read

The devices draw no noise. The compiler plans executions and sampling from it, the ledger derives each pair's fidelity from its
storage time, and the sampler gets the processors' values in the compiled program. So the compiler, the forecast and the audit take a
`Testbed` with the program's values. The ledger replaces its two values directly, because building 1,024 processors and 2,016 links
does not belong on its event loop. The audit therefore checks it by another path.

My first guess was that the devices needed no change. But they reported the declared waits for pairs only if the *testbed* had T1 or T2.
A program with its own T1 would have relaxed on the hosts' times, pauses included. That flag now belongs to the run.

| Option | Why not |
|---|---|
| A testbed version for each distinct noise | Versions are replicated and kept forever, and a sweep would make hundreds. |
| Always report declared times | It adds three tables to every result page of programs that never read them. |
| Keep a device's override over the program's value | A sweep of `t1_ms` would silently have no effect on some processors. |

## One path for such fields

`relaxation` had needed edits in nine files, three of them copies of one option list in the commands. `RunOptions` is now a base class of the
submission and of the program object, and `Demand` and `RunPlan` carry it. The commands get their options from one table, and the Qiskit
backend and sweeps read the struct. Its fields are keyword-only and omitted by default, so stored digests of submissions are unchanged.

## Sweeps

`--url` used to name only the base testbed. Refusing keys such as `link_rate` would have broken those commands, so they are named and
run on the virtual clock as before. Shared trials run one at a time, because side by side they would lengthen each other's waits.
