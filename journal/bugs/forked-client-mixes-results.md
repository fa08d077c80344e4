# Forked processes got each other's counts

**Found by.** An independent model, testing the clients.

**Symptom.** With a client that was created before `multiprocessing.Pool`, 79 of 320 circuits returned another circuit's
counts. A `ProgramFailedError` in a worker hung the pool.

**Cause.** The children inherited one keep-alive socket, and each read whichever response came first. The error's constructor
takes a status, but pickling passed it the message.

**Fix.** A fork handler drops the connection pools, and a handle rejects a status with another ID. The error defines
`__reduce__`. Two more kinds of inherited state were found by reading: a child that closed a `LocalCluster` stopped it and
deleted its data, and children of an unseeded `VirtualCluster` all drew the same seeds.

**Cost.** A child opens its own connections.

**Tests.** `tests/client/test_interruptions.py`, and the fork test in `tests/client/test_local_cluster.py`.
