"""Evaluates a run's Pauli frame from the raw bits, as they pass through the coordinator path.

The tracker stands at a coordinator in declared time: a value leaves when the last bit that it depends on has arrived
there. So a gate that needs the frame waits one trip, however many processors the frame has spread through. No
processor waits for its own frame before it sends a bit.

Bits are stored without being evaluated while every remaining output lacks its trigger, a bit that it depends on. That
delays no output, and a batch finds the graph in the cache.
"""

from bisect import bisect_left, bisect_right
from itertools import islice
from struct import Struct

import msgspec
import numpy as np

from qlease.devices.host import DeviceHost, Run
from qlease.devices.messages import Bits, FrameValue
from qlease.model.frame import FrameGraph
from qlease.protocol.reports import ATTEMPT_BITS, RunPlan

# The number of the `FrameValue` that starts a run after a rollback.
REBUILT = -1
# One turn replays at most this many committed operations.
REPLAY_CHUNK_LENGTH = 512
# One step evaluates at most this many nodes, however many a late bit completes.
MAX_NODES_PER_STEP = 1024
_COMMITTED = 4
# A source node, its by-product and the time of that.
_SOURCE = Struct("iiq")
MAX_PENDING_BYTES = 256 * _SOURCE.size

_decoder = msgspec.msgpack.Decoder(FrameGraph)


class _Evaluation:
    """One execution's nodes. `source_count` of its operations have not sent their bits yet.

    `pending` has the sources that have not been evaluated, and `triggered_count` outputs may need them. `known` has
    the nodes whose values have not been passed on.
    """

    __slots__ = ("arrived_counts", "known", "pending", "source_count", "times_ns", "triggered_count", "values")

    def __init__(self, source_count: int, node_count: int, triggered_count: int) -> None:
        self.source_count = source_count
        self.triggered_count = triggered_count
        self.pending = bytearray()
        self.known: list[int] = []
        self.arrived_counts, self.values, self.times_ns = (np.zeros(node_count, code).data for code in "iBq")


class FrameTracker:
    def __init__(self, host: DeviceHost, run: Run, plan: RunPlan) -> None:
        self._host = host
        self._run = run
        self._graph = graph = _decoder.decode(plan.frame)
        self._source_nodes = graph.source_nodes.cast("i")
        self._edge_starts = graph.edge_starts.cast("i")
        self._edge_targets = graph.edge_targets.cast("i")
        self._output_operations = graph.output_operations.cast("i")
        self._output_parts = (graph.output_first_parts.cast("i"), graph.output_second_parts.cast("i"))
        self._first_output = len(self._edge_starts) - 1 - len(self._output_operations)
        self._input_counts = graph.input_counts.cast("i")
        self._triggers = graph.trigger_nodes.cast("i")
        self._first_trigger = self._triggers[0] if self._triggers else len(self._input_counts)
        self._evaluations: dict[int, _Evaluation] = {}
        # By attempt key: the bits that are still missing, and the parity and the time of the others.
        self._partial: dict[int, tuple[int, int, int]] = {}
        self._first_number = plan.first_execution * plan.operation_count
        self._propagating_count = 0
        self._committed = plan.committed
        if plan.epoch:
            self._replay_committed(0)

    def add_bits(self, bits: Bits) -> None:
        """Count one participant's bits. An attempt that is aborted never has all of them."""
        missing_count, value, time_ns = self._partial.pop(bits.key, (bits.hop_count + 1, 0, 0))
        if bits.time_ns > time_ns:
            time_ns = bits.time_ns
        if missing_count > 1:
            self._partial[bits.key] = (missing_count - 1, value ^ bits.value, time_ns)
        else:
            self.add_source(bits.key >> ATTEMPT_BITS, value ^ bits.value, time_ns)

    def add_source(self, number: int, by_product: int, time_ns: int) -> None:
        """Take the by-product of remote operation `number`, or with 0 the time of a measurement."""
        execution, operation = divmod(number, self._run.operation_count)
        if not (source := self._source_nodes[operation]):
            return
        if (evaluation := self._evaluations.get(execution)) is None:
            counts = (len(self._input_counts), len(self._output_operations) - len(self._triggers))
            evaluation = self._evaluations[execution] = _Evaluation(self._graph.source_count, *counts)
        evaluation.pending += _SOURCE.pack(source, by_product, time_ns)
        if source >= self._first_trigger:
            evaluation.triggered_count += bisect_right(self._triggers, source) - bisect_left(self._triggers, source)
        if evaluation.triggered_count or len(evaluation.pending) >= MAX_PENDING_BYTES:
            self._evaluate_sources(evaluation, number - operation)
        evaluation.source_count -= 1
        if not evaluation.source_count:
            del self._evaluations[execution]

    def _evaluate_sources(self, evaluation: _Evaluation, first_number: int) -> None:
        arrived_counts, values, times_ns = evaluation.arrived_counts, evaluation.values, evaluation.times_ns
        input_counts, known = self._input_counts, evaluation.known
        is_scheduled = bool(known)
        for source, by_product, time_ns in _SOURCE.iter_unpack(evaluation.pending):
            for node, value in ((source, by_product & 1), (source + 1, by_product >> 1)):
                if value:
                    values[node] ^= 1
                if time_ns > times_ns[node]:
                    times_ns[node] = time_ns
                arrived_counts[node] = arrived_count = arrived_counts[node] + 1
                if arrived_count == input_counts[node]:
                    known.append(node)
        evaluation.pending = bytearray()
        if not is_scheduled:
            self._propagating_count += 1
            self._propagate_values((evaluation, first_number))

    def _propagate_values(self, task: tuple[_Evaluation, int]) -> None:
        evaluation, first_number = task
        arrived_counts, values, times_ns = evaluation.arrived_counts, evaluation.values, evaluation.times_ns
        input_counts, first_output, known = self._input_counts, self._first_output, evaluation.known
        starts, targets, weights = self._edge_starts, self._edge_targets, self._graph.edge_weights
        for node in islice(known, MAX_NODES_PER_STEP):
            value, time_ns = values[node], times_ns[node]
            if node >= first_output:
                evaluation.triggered_count -= 1
                self._send_output(first_number, node - first_output, value, time_ns)
            edge, end = starts[node], starts[node + 1]
            while edge < end:
                target = targets[edge]
                if value:
                    values[target] ^= weights[edge]
                if time_ns > times_ns[target]:
                    times_ns[target] = time_ns
                arrived_counts[target] = arrived_count = arrived_counts[target] + 1
                if arrived_count == input_counts[target]:
                    known.append(target)
                edge += 1
        del known[:MAX_NODES_PER_STEP]
        if not known:
            self._propagating_count -= 1
        elif self._run.is_active:
            self._host.timeline.schedule(self._host.timeline.read_clock() + 1, self._propagate_values, task)

    def _send_output(self, first_number: int, output: int, value: int, time_ns: int) -> None:
        number = first_number + self._output_operations[output]
        if (index := number - self._first_number) >= len(self._committed) or not self._committed[index]:
            first_part, second_part = self._output_parts[0][output], self._output_parts[1][output]
            self._send_value(first_part, number, value, time_ns)
            if second_part != first_part:
                self._send_value(second_part, number, value, time_ns)

    def _send_value(self, part: int, number: int, value: int, time_ns: int) -> None:
        host, run = self._host, self._run
        processor = run.processors[part]
        time_ns += host.testbed.processors[processor].one_way_delay_ns
        message = FrameValue(processor, run.number, number, value, time_ns)
        host.relay.send_message(host.layout.processor_workers[processor], message, run.is_urgent)

    def _replay_committed(self, start: int) -> None:
        """Rebuild the frame from the ledger's bits, and then let the parts start."""
        timeline, time_ns = self._host.timeline, self._host.events.real_ns
        end = start if self._propagating_count else min(start + REPLAY_CHUNK_LENGTH, len(self._committed))
        for index in range(start, end):
            if value := self._committed[index]:
                self.add_source(self._first_number + index, value ^ _COMMITTED, time_ns)
        if end == len(self._committed) and not self._propagating_count:
            for part in range(len(self._run.processors)):
                self._send_value(part, REBUILT, 0, time_ns)
        elif self._run.is_active:
            timeline.schedule(timeline.read_clock() + 1, self._replay_committed, end)
