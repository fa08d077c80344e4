# The run time of the tests

`.ci/run` took 1,280 s on 32 cores, and must stay below 20 minutes. The tests without clusters took 550 s on 24 workers, on a machine that was not idle. The 1,970 phases of over 1 s had 9,600 s in all.

| Where the time went | Change |
|---|---|
| About 20 otherwise quick tests took 35 to 45 s, because each worker compiled the kernel | It is compiled once, beside the lint and one collection that writes the bytecode |
| The last 1% of the tests took about 90 s. `tests/verify` has a third of the time and is collected last | Each worker starts with its share of the slow tests, from `tests/durations.json` |
| 8 of the 32 cores had no worker | 32 workers |
| Full garbage collections took 5.5 s of a collection's 25 s, and 1.5 of 27 s in three simulator tests | `gc.freeze` after the collection |
| The cluster tests ran on 4 workers, a file at a time. `test_deployment.py` alone has 33 | 8 workers, a test at a time. Only tests that share a fixture stay together |
| SeaweedFS and the Python packages were installed in turn | Together |

## Not done

- **Hot spots of the simulator.** In a profile of ten seeds and a failover test, no function had over 1.6% of the samples.
- **Higher thresholds of the garbage collector.** The young generations take 1%.
- **Four cores of its own for each cluster worker.** A cluster's default sizes and real-time priorities follow its cores, so the tests would no longer cover those of a large machine.
- **`--dist worksteal` for the cluster tests.** It steals from the longest queue by count, which would repeat the recording that 63 quick tests of `tests/promises` share.

## Room for the cluster tests

Sixteen of the longest, among them the experiments and the chaos run, used 585 s of CPU time in 564 s on two cores. Another 35 passed with two workers on two cores, a quarter of the cores that each gets.
