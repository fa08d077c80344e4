"""The `Dataflow` of a compiled program. Its nodes are the rows of each `PartGraph`, then those of the `FrameGraph`."""

from collections.abc import Sequence

import msgspec
import numpy as np

from qlease.forecast.dataflow import Column, Dataflow, Edges, RemoteOperation
from qlease.model.frame import FrameGraph
from qlease.model.part_graph import REMOTE, PartGraph, Role, decode_part_graph
from qlease.model.testbed import ProcessorSpec


def build_dataflow(part_graphs: Sequence[bytes], frame_graph: bytes, specs: Sequence[ProcessorSpec]) -> Dataflow:
    """`part_graphs` and `frame_graph` are encoded as in `ProgramGraph`. `specs` has the processor of each part."""
    parts = list(map(decode_part_graph, part_graphs))
    frame = msgspec.msgpack.decode(frame_graph, type=FrameGraph) if frame_graph else None
    nodes = _NodeTable(parts, frame, specs)
    durations_ns = np.concatenate(list(map(_list_durations_ns, parts, specs)), dtype=np.float64)
    edges = [edges for index, part in enumerate(parts) for edges in nodes.list_part_edges(index, part)]
    return Dataflow(
        np.pad(durations_ns, (0, nodes.node_count - len(durations_ns))),
        edges + nodes.list_frame_edges(frame),
        nodes.list_remote_operations(parts, frame),
    )


def count_operations(part_graphs: Sequence[bytes]) -> int:
    """Return the operations of one execution."""
    return 1 + max(int(_read_column(decode_part_graph(part).operations).max(initial=0)) for part in part_graphs)


class _NodeTable:
    def __init__(self, parts: list[PartGraph], frame: FrameGraph | None, specs: Sequence[ProcessorSpec]) -> None:
        self._operations = [_read_column(part.operations) for part in parts]
        self._offsets = np.cumsum([0, *map(len, self._operations)])
        self._relay_delays_ns = np.array([spec.one_way_delay_ns for spec in specs], np.float64)
        self._roles = np.concatenate([np.frombuffer(part.roles, np.uint8) for part in parts])
        self.node_count = int(self._offsets[-1]) + (len(_read_column(frame.input_counts)) if frame else 0)

    def _find_nodes(self, parts: Column, operations: Column) -> Column:
        nodes = np.zeros(len(parts), np.int64)
        for part in np.unique(parts).tolist():
            nodes[parts == part] = self._offsets[part] + self._operations[part].searchsorted(operations[parts == part])
        return nodes

    def list_remote_operations(self, parts: list[PartGraph], frame: FrameGraph | None) -> list[RemoteOperation]:
        kinds = np.concatenate([_read_column(part.kinds) for part in parts]) - REMOTE
        paths_ns = np.concatenate([np.frombuffer(part.remaining_path_ns, np.int64) for part in parts])
        operations, (nodes,) = np.concatenate(self._operations), np.nonzero(kinds >= 0)
        firsts, seconds = nodes[np.lexsort((kinds[nodes], operations[nodes]))].reshape(-1, 2).T
        sources = _read_column(frame.source_nodes)[operations[firsts]] if frame else np.zeros_like(firsts)
        columns = (
            kinds[firsts] // 2,
            firsts > seconds,
            np.where(sources > 0, self._offsets[-1] + sources, -1),
            (self._roles[firsts] & Role.CORRECTS_AT_ONCE > 0) | (frame is None),
            paths_ns[firsts],
        )
        ends = zip(firsts.tolist(), seconds.tolist(), strict=True)
        return list(map(RemoteOperation, ends, *(column.tolist() for column in columns)))

    def list_part_edges(self, index: int, part: PartGraph) -> list[Edges]:
        """Return the edges within the part, and those of the measured bits that it sends."""
        operations, offset = self._operations[index], self._offsets[index]
        rows = np.arange(len(operations)).repeat(np.diff(_read_column(part.successor_starts)))
        wraps, successors = np.divmod(rows + _read_column(part.successor_steps), max(len(operations), 1))
        senders, receivers = _read_column(part.signal_rows), _read_column(part.signal_parts)
        targets = self._find_nodes(receivers, operations[senders] + _read_column(part.signal_steps))
        waits_for_bit = self._roles[targets] & Role.JOINS_FRAME == 0
        return [
            (offset + rows, offset + successors + wraps * self.node_count, np.zeros(len(rows))),
            (
                offset + senders,
                targets,
                waits_for_bit * (self._relay_delays_ns[index] + self._relay_delays_ns[receivers]),
            ),
        ]

    def list_frame_edges(self, frame: FrameGraph | None) -> list[Edges]:
        """Return the edges within the frame, from measurements into it, and from its outputs to operations."""
        if frame is None:
            return []
        offset, counts = self._offsets[-1], np.diff(_read_column(frame.edge_starts))
        sources = offset + np.arange(len(counts)).repeat(counts)
        edges = [(sources, offset + _read_column(frame.edge_targets), np.zeros(len(sources)))]
        node_delays_ns = self._relay_delays_ns.repeat(np.diff(self._offsets))
        (measurements,) = np.nonzero(self._roles & Role.ENTERS_FRAME)
        entries = offset + _read_column(frame.source_nodes)[np.concatenate(self._operations)[measurements]]
        edges += [(measurements, entries + step, node_delays_ns[measurements]) for step in (0, 1)]
        operations = _read_column(frame.output_operations)
        outputs = np.arange(self.node_count - len(operations), self.node_count)
        for parts in (frame.output_first_parts, frame.output_second_parts):
            nodes = self._find_nodes(_read_column(parts), operations)
            waits = self._roles[nodes] & Role.APPLIES_FRAME > 0
            edges.append((outputs[waits], nodes[waits], node_delays_ns[nodes[waits]]))
        return edges


def _read_column(column: memoryview) -> Column:
    return np.frombuffer(column, np.int32).astype(np.int64)


def _list_durations_ns(part: PartGraph, spec: ProcessorSpec) -> Column:
    kinds = np.minimum(_read_column(part.kinds), REMOTE)
    durations_ns: Column = np.array([spec.gate_duration_ns, spec.measurement_duration_ns, 0])[kinds]
    durations_ns[_read_column(part.delay_rows)] = np.frombuffer(part.delay_durations_ns, np.int64)
    return durations_ns
