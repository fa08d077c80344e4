# A result's fidelity depended on the host's instruction set

Found by a model that ran CI on a processor without AVX-512, where 21 cases in `tests/migrations/` failed.

**Symptom.** The last digit of a stored result's `fidelity` differed from what an earlier release had served. Two gateways on different processors served different bytes, against P3.

**Cause.** A page stores storage times, and each read computed `math.e ** x` with NumPy. With AVX-512, NumPy misses the correctly rounded power for 7.9% of 100,000 arguments.
Without, it calls the C library, which misses 0.07% and has variants with and without fused multiply-add. `stored_log_fidelity`, which is replicated, added `np.log` of these values;
its rounding to nine decimals made a difference rare, not impossible. `pair_errors`, `estimated_fidelity` and its extrapolation had the same defect.

**Fix.** `model/portable_math.py` computes them from a table and a series, with operations whose rounding IEEE 754 defines. Storing the values was rejected: it needs
8 to 32 bytes more for each remote operation and a new page format, and leaves old pages as they were. Python's `decimal` is portable too, but has no arrays.
The base stays the float `math.e`, and the power is correctly rounded for 99.985% of the arguments, so that as few served values change as possible.

Not changed: the sampler, the scheduler and the devices compute a value once, and the log or a blob then holds it.

**Cost.** A fidelity differs from that of 0.7.0 by at most 2.2e-16: for 5.3% of the arguments with AVX-512, and 0.045% without. Of the fixtures' 3,199 fidelities, 124 differ, each by one unit in the last place.
The rounded logarithm of 50,000 random pages never differed. On one core of a shared machine, the powers of a page of 4,096 remote operations take 79 µs instead of 25, and those of 10 take 13 µs instead of 1.
Formatting a page of 4,098 results, of which 1,474 are remote, took 14.9 to 16.4 ms before and 16.0 ms after, in three alternating runs.
The sum of a page's logarithms takes 28 µs instead of 10. Building the table adds 7 ms to each process's start.

**Test.** `tests/model/test_portable_math.py` compares a digest of 420,000 values natively, without AVX-512, and without fused multiply-add. Without the fix, the three digests differ from each other.
`tests/migrations/test_histories.py` allows one unit in the last place of `fidelity`, and only for releases up to 0.7.0.
