# Batches

A sweep of 5,000 parameter values took 91 s: each point was bound, exported, parsed, partitioned, admitted, stored, sampled and
polled as its own program. The target was 10 s, with every point still running on the testbed.

## Options

| Option | Verdict |
|---|---|
| Cache the compilation, and keep one program per point | Not built. It leaves 5,000 admissions, log entries and sampler claims, and the points would fill the queue limit. |
| One program whose executions are the points | Built, and available as `POST /v1/programs` with `bindings`. Executions follow one another on the same qubits, so it uses one link of 180. |
| One program with many copies of the circuit side by side | Not built. It would be sampled by one process, need all its processors at once, and pad the last execution with pairs that nobody asked for. |
| Several programs, each with a slice of the points as executions | Chosen. Placement, fair share, rollback and sampling work unchanged and in parallel. |

The angles that vary travel beside one circuit, in which they are placeholders that are no Clifford angles. The graph, the Pauli
frames and the rewriting are then valid for every point. The price is that a point whose angle happens to be Clifford still waits
for its corrections.

No node stores a batch. A record in the catalog would need its own deletion, retention and migration; consecutive program IDs
need none. Creating the first program last would make a visible batch complete, but a refused retry could then leave programs
running under a 429. So it is created first, and a retry completes the rest or answers 503.

## Measurements

`benchmarks/batches.py`: a 4-qubit ansatz with 12 angles and 2 remote gates, 1,024 noisy shots per point, every point compared
with its state vector. `reference` testbed, default local cluster (5 coordinators, 5 shards), fsync on, `time_scale` 1, on 32
shared cores at a load average of 23 to 35.

| Programs (limited by the user's quota) | 8 | 24 | 48 | 95 |
|---|---|---|---|---|
| Seconds for 5,000 points, one run each | 17.1 | 6.4 | 4.1 | 2.6 |

More programs were not tried. Acceptance takes 0.1 to 0.2 s of it. With one sampler
call per point, 95 programs took 4.4 s; sampling a program's points together brought that to 2.6 s.

The first rule made two parts per processor, on the guess that links are the limit. That gives the same 95 programs on `reference`,
but 8 on `small`, where 2,500 points then took 15.9 s (with a coordinator killed meanwhile). The programs mostly wait for
corrections, so the count is now the same on any testbed, and `small` runs 5,000 points in 3.7 s, or 4.8 s with that kill. The cost is
that another user's Bell circuit took 0.3 to 0.6 s during the batch instead of 0.2 s.

| Interface | Python | Qiskit sampler | HTTP | Command, with start-up |
|---|---|---|---|---|
| Seconds for 5,000 points, three runs | 2.44 to 2.71 | 2.62 to 2.81 | 2.49 to 2.72 | 2.92 to 3.13 |

500 points through Qiskit took 0.51 s. Aer's noiseless sampler, on one thread and with its import, took 1.05 s.

Qiskit's generic sampler binds every point in the client and converts each shot through a hexadecimal string, so the primitives
here submit the pub whole and build their bit arrays with NumPy.

## Different circuits, and measurement groups

An estimator with 123 measurement groups submitted 123 programs, one request each. `sources` now puts different circuits in one batch.
For narrow circuits without single-qubit noise, the estimator instead appends a parameterized rotation to each qubit, so the groups are
points of one circuit. With such noise the added gates would change the result, so each group keeps its circuit.

The number of programs minimizes their fixed cost plus the time for the points of one, which is a square root. A short batch
had paid for 95 programs of one or two points. Polling a batch's programs concurrently was rejected, because it lets one user hold more requests.

`python benchmarks/optimizer_steps.py --seed 21 --count 24`, on 16 cores with the embedded cluster, fsync on and `time_scale` 1.
Medians in ms of three alternating runs:

| Problem | 0.6.0 | After | Aer, beside the latter |
|---|---|---|---|
| 4 qubits, 2 groups, noise | 174; 122; 145 | 148; 123; 116 | 28; 19; 12 |
| 8 qubits, about 120 groups, ideal | 4,858; 3,101; 4,031 | 655; 541; 569 | 818; 534; 614 |

The first misses its goal of 70 ms, which the devices and their declared delays take alone.

Without noise, the root mean square of the errors was 0.95 and 0.97 of `stds`, in 150 and 80 evaluations of random observables with 12 and 40 terms.
