# The kernel's cache stopped or blocked a start

- Finder: an independent model, reading Numba's source for what the product assumes about it.
- Symptom: one empty cache file, as a power failure can leave it, made every `cluster up` fail with `EOFError`. A full cache file system stopped the workers.
  A cache from another CPU model made the supervisor compile in its own loop, and `cluster status` took 37 to 44 s.
- Cause: Numba's cache renames without fsync, has no checksums, and passes on most errors. A marker file told the supervisor that the cache was complete, whatever it held.
- Fix: `CodeCache` stores one checksummed file for each function, signature, CPU and compiler version, and treats every failure as a miss. The marker is gone: the supervisor
  loads with compilation forbidden, and starts its child at the first miss. Catching Numba's errors would have left damaged machine code undetected.
- Cost: the cache calls two private methods of Numba, `_reduce` and `_rebuild`. With a full cache the child compiles in vain before each worker does.
- Tests: `tests/devices/kernel/test_code_cache.py`.
