# Default executions and error bars

## The problem

Up to 0.6.0 a program had one execution by default, so all of its shots shared one draw of the waits for pairs. A study that repeated an
estimator call on a slow link got values from 0.175 to 0.956 with `stds` of 0.003. `stds` of a sum had the opposite defect: it added the
terms' errors linearly, 0.250 for 16 Z terms whose true error is 0.0625.

Plain counts carry no error bar, so researchers use the binomial one. With m shots in each execution, a count has 1 + (m - 1) r times its
binomial variance, where r is the share of a shot's variance that lies between executions. No statement by the server can repair that. Only m can.

## How many executions

All figures are for the XX parity at 1,024 shots on the virtual clock. The *ratio* is the scatter of equal runs over the binomial error.

| Case | Ratio with one execution | Executions by the model | Ratio | Duration | One execution per shot | Fewest that the parity needs |
|---|---|---|---|---|---|---|
| `reference`, one hop | 1.09 | 1 | | 0.05 s | 2 s | 1 |
| `reference`, two hops | 1.07 | 1 | | 0.06 s | | 1 |
| `reference`, five hops | 1.32 | 8 | 1.00 | 0.14 s | 12 s | 2 |
| `superconducting` | 1.11 | 1 | | 0.03 s | 30 s | 1 |
| `trapped-ion`, one hop | 1.26 | 35 | 0.94 | 1.8 s | 52 s | 2 |
| `trapped-ion`, GHZ on four processors | 1.39 | 64 | 1.09 | 3.9 s | 62 s | 2 |
| `trapped-ion`, 16 qubits on two processors | 1.16 | 205 | 1.04 | 10.7 s | 53 s | 1 |
| `trapped-ion`, three hops | 1.73 | 52 | 1.02 | 3.3 s | 65 s | 4 |
| T2 = 20 ms, 10 ms per pair | 9.45 | 342 | 1.03 | 9.6 s | 29 s | 150 |

The ratios come from 15 to 400 runs, so they are uncertain by 4 to 18%. The last two columns are computed from the measured duration of an
execution and from the first ratio.

1. **One execution per shot** is exact and needs no model, but makes the commonest program 40 times slower for nothing.
2. **A pilot run** would measure r and approach the last column. It can do so only for a known statistic, and plain counts have none. The
   number of executions would also be unknown at admission, which estimates and deadlines need.
3. **Drawing each shot's waits from a model** in the sampler costs no testbed time. I did not build it: the counts would no longer follow from
   the recorded run, and would ignore contention, which is what the testbed is for.
4. **A bound on r for every statistic**, chosen. Bits depend on waits only through errors, so the maximal correlation of waits and errors
   bounds r. For an exponential wait with a mean of m errors that is m / (1 + m). It is the same for sums of such waits, and for many
   independent ones, so I took the depth of a circuit not to matter, but only the number of qubits that one wait delays. That [was wrong](bugs/wait-at-a-join.md) where two chains join.

The price is the gap to the last column, a factor of 2 to over 100. The parity's variance is mostly that of the pair's initial error. A qubit that only
idles has no such floor, and the compiler cannot know which outcome will be published. The bound is a model where waits are not independent
exponentials: it knows no other programs, and takes [the routes of an idle testbed](executions-on-real-routes.md).

The limit of 1.5 on the variance ratio leaves room below a factor of 1.5 in scatter. A single execution may reach 2, because the bound for two hops on
`reference` is 1.7 (measured: 1.15), and a second execution would nearly double the pairs of every default program with a triangle of parts.

## Executions were not repetitions

I first assumed that more executions only reduce the scatter. They moved the mean: the GHZ state on `trapped-ion` had a parity of 0.798 in
single executions and 0.776 in 500. Executions overlap, so the first qubit applied its next Hadamard and then decohered while the
others finished. With a long delay on one qubit the change is total. Points of a batch had the same bias.

| Barrier | Cost | Why not |
|---|---|---|
| Edges from each last operation to each first one | One relay trip | Quadratic in the qubits, and parts would start at times that differ by their relay delays, unlike a first execution |
| The sampler removes the overlap from the recorded times | None | The noise would not be that of the record, and links would still be contended |
| The shard leases one execution at a time (chosen) | 46 ms on `trapped-ion` | |

With leases, every execution starts as a program does. From the first gate to the last measurement, 400 single executions took 5.6 +- 0.2 ms and
2,000 behind barriers 5.3 +- 0.1 ms. The parity above became 0.793 +- 0.003. Without T1 or T2 an idle qubit has no noise, so I left out the barrier. That [was wrong](bugs/shots-changed-the-mean.md) for stored pairs.

Batches showed a second effect. Forty equal points over six hops on `reference` had enough executions, and still scattered 1.7 times too much, because their 20
programs competed for routes. Such a batch is now one program. That gives up its parallelism, which an explicit `executions` restores.

## The estimator

The model keeps the binomial error true for one placement and load, but a primitive can do better, because it states its error. I considered
counts per execution from the sampler. They would miss what differs between programs, and need a new output. Eight programs in sequence
see placements and loads as the researcher's own repetitions would. Running them together would be faster, but they would lengthen each other's waits.

Seven degrees of freedom can underestimate badly, so `stds` is never below the shot noise. That overstates it by about a tenth where the shot noise is all there is.

A plain program still has one placement. On idle testbeds, 20 of 20 equal programs got the same one, on the virtual clock and on embedded
clusters. Moving a program at its barriers would spread it, but needs the catalog on the path of a running program.

## On a real cluster

Embedded clusters on two cores of a shared machine, with 25 or 30 runs of a Bell pair in each cell:

| Case | Ratio with one execution | Default executions | Ratio | Duration (estimate) | Estimator's scatter, `stds` |
|---|---|---|---|---|---|
| `trapped-ion`, three hops, 1,024 shots | 1.91 | 52 | 0.95 | 3.25 s (2.97 s) | 0.022, 0.021 |
| `superconducting`, 1,024 shots | 0.90 | 1 | 1.11 | 0.03 s (0.08 s) | 0.014, 0.015 |
| T2 = 20 ms, 10 ms per pair, 128 shots | 2.91 | 43 | 1.00 | 1.35 s (1.42 s) | 0.059, 0.072 |
