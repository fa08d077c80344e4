"""Chooses a worker's engine. Numba takes time and memory, so only `engine=kernel` imports it."""

from collections.abc import Callable

from qlease.devices.worker import Worker
from qlease.devices.worker_shell import WorkerShell
from qlease.protocol.layout import Layout
from qlease.protocol.node import Environment


def load_worker_type(layout: Layout) -> type[WorkerShell]:
    """Return the class of `layout`'s workers. The first call for a kernel compiles it, or reads it from the cache."""
    if layout.controller is None:
        return Worker
    from qlease.devices.region.worker import KernelWorker, compile_kernels

    compile_kernels()
    return KernelWorker


def create_worker(
    environment: Environment,
    layout: Layout,
    trace: Callable[[bytes], None] | None = None,
    set_coalescing: Callable[[int], None] | None = None,
    discard_traces: Callable[[int], None] | None = None,
) -> WorkerShell:
    return load_worker_type(layout)(environment, layout, trace, set_coalescing, discard_traces)
