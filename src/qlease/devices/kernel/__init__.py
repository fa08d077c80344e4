"""The devices' kernels: event loops over arrays, which Numba compiles.

One worker, the *controller*, hosts the link generators and computes every declared time ahead of the clock. It streams
that schedule to the *executors*, which host the processors. They measure, exchange the bits through the relays, check
each expiry and each deadline on their own clocks, and report. An operation whose inputs were really late never commits.

    tables, heap, joins   the arrays of a kernel, its priority queues, and its table of partly arrived inputs
    events                the controller's queue of future events
    frames                evaluates a Pauli frame: times on the controller, and values on an executor
    scheduling            the controller's event loop, over `dataflow`, `attempts`, `booking`, `exclusion` and `links`
    execution             an executor's event loop
    packing               splits a schedule by its receivers, and packs it
    memory, loading       grow the arrays, and fill them from a run's plan with `graph_rows`
    scheduler, executor   the two kernels behind methods that take and return arrays, with no clock and no I/O

Functions with `@jit` allocate nothing, and give the same results uncompiled (`NUMBA_DISABLE_JIT=1`). They must use no
negative index into `Tables`.
"""
