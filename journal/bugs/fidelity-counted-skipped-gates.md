# `estimated_fidelity` counted gates that the shots skipped

**Symptom.** A repeat-until-success circuit gave its right answer in 93% of the shots with a bound of 5, 10 or 20 trials, but reported a fidelity of 0.65, 0.42 and 0.18.

**Cause.** The ledger multiplied the fidelities of all consumed pairs. A skipped gate consumes a pair too, because the devices do not know the measured bits, but
the sampler applies no error for it.

**Fix.** The sampler gives each conditional remote gate a trace bit, which its backends set in the shots that run the gate. The final bits could not serve,
because a retry overwrites the bits that it tested. The mean over the shots of their gates' product is committed with the counts. Without that value, as in
every log of an earlier release, the ledger's product stands, so no stored result changes.

The mean is arithmetic, since the figure is a probability. The ledger's geometric mean over executions would underestimate it when each execution has few shots.

**Without shots** nothing says which gates run, and the product over all gates is a lower bound. A sweep defaulted to `shots=0` and would have kept the
wrong figure, so it now samples circuits that have a conditional two-qubit gate.

**Tests.** `tests/sampler/test_fidelity.py`.
