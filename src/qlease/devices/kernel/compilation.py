"""Compiles the kernels before they are needed, because that takes longer than any timeout of a worker."""

import functools

import numpy as np

from qlease.devices.kernel import execution, graph_rows, joins, packing, scheduling
from qlease.devices.kernel.executor import NO_MESSAGES, NO_STEPS
from qlease.devices.kernel.memory import KernelMemory
from qlease.model.testbed import Testbed, TestbedSpec


@functools.cache
def compile_kernels() -> None:
    """Call each entry point once, with nothing to do. That compiles it, or reads it from the cache."""
    memory = KernelMemory(Testbed(TestbedSpec(1, ())), [0], 0)
    memory.provide_headroom()
    scheduling.add_initial_inputs(memory.tables, 0, np.zeros((0, 2), np.int64), 0)
    scheduling.change_pools(memory.tables, 0, np.zeros(0, np.int64), 0, 0)
    scheduling.convert_input_time(memory.tables, 0)
    scheduling.extend_lease(memory.tables, 0, 0, 0, 0)
    scheduling.set_backbone_slots(memory.tables, 0, 0)
    scheduling.run_events(memory.tables, 0)
    scheduling.clear_run(memory.tables, 0)
    execution.process_inputs(memory.tables, NO_STEPS, NO_MESSAGES)
    execution.index_inputs(memory.tables, NO_STEPS, NO_MESSAGES, np.zeros(0, np.int64), np.zeros(0, np.int64))
    execution.clear_run(memory.tables, 0)
    joins.remove_stopped_joins(memory.tables)
    matrix, (int64s, int32s, bytes_) = np.zeros((0, 0), np.int64), (np.zeros(0, code) for code in ("i8", "i4", "u1"))
    packing.pack_groups(matrix, int64s, matrix, matrix, bytes_)
    graph_rows.fill_rows(memory.tables.rows, int64s, matrix, int64s, int32s.reshape(0, 0), bytes_, int64s, 0, 0)
    graph_rows.fill_edges(
        memory.tables.rows, memory.tables.edges, matrix, int32s, int32s, matrix, np.zeros(3, np.int64), 0, 0
    )
