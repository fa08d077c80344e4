# Deadlines on fast links ignored the workers' own time

Found by an independent model, testing the fix for [fast links](deadline-missed-on-fast-links.md) on real processes. With `success_probability = 1`, 19,200 remote
gates over three hops took 9.9 s for an admitted deadline of 6.7 s, and 13.4 s for 1.1 s on still faster devices.

The estimate had only declared durations, and the simulator's workers take no time. On a cluster it is now at least a time per pair, and per hop of a booking on the chain.
The three constants are just above what that model measured. The first program is now admitted from 17.8 s, and takes 10.5 s. Dividing the booked pairs among both workers was a wrong guess: the program still took 10.3 s for 9.3 s.

With the kernel, the same 19,200 gates took 14 to 15 us each on three cores, over one hop or three. The constants are now 30 us per operation and 5 us per pair.

Open: the constants do not follow slower cores, or other programs on the same workers.

Test: `test_deadline_on_fast_links_allows_for_the_time_of_real_workers` in `tests/scheduler/test_admission.py`.
