"""The PennyLane device `qlease.qubit`."""

import os
import warnings
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any, Self, Unpack

import msgspec
import numpy as np
import pennylane as qml
from pennylane.devices import Device, ExecutionConfig, default_qubit, preprocess
from pennylane.devices.modifiers import simulator_tracking, single_tape_support
from pennylane.exceptions import DeviceError, WireError
from pennylane.ops import MidMeasure
from pennylane.tape import QuantumScript
from pennylane.wires import Wires

from qlease.client.handles import ProgramHandle, Runner
from qlease.client.interference import Interference, has_stored_pairs, predict_interference
from qlease.client.libraries.conversion import convert_library_errors, expand_counts
from qlease.client.libraries.pennylane_export import DEFERRAL_ADVICE, export_operations
from qlease.client.libraries.pennylane_measurements import compute_result, list_basis_rotations, split_measurements
from qlease.client.qiskit.backend import QleaseBackend
from qlease.client.submission_group import SubmissionGroup
from qlease.client.submissions import SubmissionOptions, build_submission
from qlease.model.errors import InvalidInputError, QleaseError
from qlease.model.program import Submission
from qlease.model.testbed import TestbedSpec


class UnsupportedTapeError(InvalidInputError, DeviceError):  # type: ignore[misc]
    """A refusal that the handlers of both qlease and PennyLane catch."""


class InvalidWireError(InvalidInputError, WireError):  # type: ignore[misc]
    """A tape uses a wire that the device lacks."""


@simulator_tracking
@single_tape_support
class QleaseDevice(Device):  # type: ignore[misc]
    """`cluster`, `token` and `testbed` are those of `QleaseBackend`, and `options` are submission fields.

    `partition` has one entry for each of `wires`. `programs` holds the jobs of the last call of `execute`.
    """

    name = "qlease.qubit"

    def __init__(
        self,
        wires: Any = None,
        cluster: Runner | str | None = None,
        *,
        token: str | None = None,
        testbed: str | os.PathLike[str] | TestbedSpec | None = None,
        admission_timeout_s: float = 600.0,
        **options: Unpack[SubmissionOptions],
    ) -> None:
        super().__init__(wires=wires, shots=options.pop("shots", None))
        self._template = build_submission(Submission(""), **options)
        if self._template.partition is not None and self.wires is None:
            raise InvalidInputError("partition needs the device's `wires`, whose order it follows")
        self._backend = QleaseBackend(cluster, token=token, testbed=testbed)
        self._admission_timeout_s = admission_timeout_s
        self._generator = np.random.default_rng(self._template.seed)
        self.programs: list[ProgramHandle] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the client or stop the embedded cluster, unless the caller supplied it."""
        self._backend.close()

    def preprocess_transforms(self, execution_config: ExecutionConfig | None = None) -> Any:
        is_deferred = execution_config is not None and execution_config.mcm_config.mcm_method == "deferred"
        pipeline = qml.CompilePipeline()
        pipeline.add_transform(_prepare_tape, wires=self.wires, is_deferred=is_deferred)
        return pipeline

    def execute(self, circuits: Sequence[QuantumScript], execution_config: ExecutionConfig | None = None) -> Any:
        """Run the tapes side by side, unless that changes their noise. An error or an interrupt cancels them all."""
        submissions = [
            build_submission(
                msgspec.structs.replace(self._template, source=self._export_tape(tape)),
                shots=tape.shots.total_shots,
                seed=self._draw_seed(),
            )
            for tape in circuits
        ]
        client, group = self._backend.get_client(), SubmissionGroup()
        interference = predict_interference(client, submissions)
        try:
            submit_all = group.submit_in_sequence if interference is Interference.ALWAYS else group.submit_all
            handles = submit_all(client, submissions, self._admission_timeout_s)
            if interference is Interference.IF_PAIRS_ARE_STORED:
                # Every program of the first pass must have ended before the repetition starts.
                statuses = [handle.result() for handle in handles]
                if has_stored_pairs(statuses):
                    handles = group.submit_in_sequence(client, submissions, self._admission_timeout_s)
            self.programs = [handle for handle in handles if isinstance(handle, ProgramHandle)]
            return tuple(map(self._build_result, circuits, self.programs))
        except BaseException:
            group.abort()
            raise

    def _draw_seed(self) -> int:
        return int(self._generator.integers(2**48))

    def _list_wires(self, tape: QuantumScript) -> Wires:
        """A program has at least one qubit."""
        return self.wires or tape.wires or Wires(0)

    def _export_tape(self, tape: QuantumScript) -> str:
        with _convert_tape_errors():
            # Deferral keeps the statistics of a measured bit, and maps them to the wire that holds it.
            is_deferred = not any(isinstance(operation, MidMeasure) for operation in tape.operations)
            if not is_deferred and any(measurement.mv is not None for measurement in tape.measurements):
                raise InvalidInputError(f"statistics of mid-circuit measurements are not supported; {DEFERRAL_ADVICE}")
            operations = [*tape.operations, *list_basis_rotations(tape.measurements)]
            return export_operations(operations, self._list_wires(tape), can_add_wires=self.wires is None)

    def _build_result(self, tape: QuantumScript, program: ProgramHandle) -> Any:
        status, wires = program.result(), self._list_wires(tape)
        if not status.counts:
            raise QleaseError(f"program {status.id} completed without counts: {status.sampling_note}")
        if status.sampling_note:
            warnings.warn(f"program {status.id}: {status.sampling_note}", stacklevel=2)
        samples = expand_counts(status.counts, self._draw_seed())[:, : len(wires)].astype(np.int64)
        results = [
            tuple(compute_result(measurement, samples[start:stop], wires) for measurement in tape.measurements)
            for start, stop in tape.shots.bins()
        ]
        values = tuple(result[0] if len(result) == 1 else result for result in results)
        return values if tape.shots.has_partitioned_shots else values[0]


@contextmanager
def _convert_tape_errors() -> Iterator[None]:
    try:
        with convert_library_errors("the tape"):
            yield
    except InvalidInputError as error:
        if isinstance(error.__cause__, WireError):
            raise InvalidWireError(error.message) from error.__cause__
        raise UnsupportedTapeError(error.message) from error.__cause__


@qml.transform  # type: ignore[untyped-decorator]
def _prepare_tape(tape: QuantumScript, wires: Wires | None, is_deferred: bool) -> Any:
    """Return one tape for each program, and the function that joins their results."""
    pipeline = qml.CompilePipeline()
    pipeline.add_transform(preprocess.no_analytic, name=QleaseDevice.name)
    pipeline.add_transform(preprocess.validate_measurements, name=QleaseDevice.name)
    pipeline.add_transform(qml.transforms.convert_to_numpy_parameters)
    if is_deferred:
        pipeline.add_transform(qml.defer_measurements, allow_postselect=False)
    pipeline.add_transform(preprocess.validate_device_wires, wires, name=QleaseDevice.name)
    pipeline.add_transform(qml.transform(_list_default_wires))
    pipeline.add_transform(qml.transforms.broadcast_expand)
    pipeline.add_transform(qml.transform(split_measurements))
    with _convert_tape_errors(), qml.QueuingManager.stop_recording():
        tapes, join_results = pipeline([tape])
    return tapes, lambda results: join_results(results)[0]


def _list_default_wires(tape: QuantumScript) -> Any:
    """Give each measurement without wires all wires, in the order in which `default.qubit` has them."""
    if any(item.obs is None and not item.wires for item in tape.measurements):
        (simulated,), _ = preprocess.decompose(tape, default_qubit.stopping_condition, name=QleaseDevice.name)
        indices = dict(zip(simulated.wires, simulated.map_to_standard_wires().wires, strict=True))
        wires = Wires(sorted(indices, key=indices.__getitem__))
        (listed,), _ = preprocess.validate_device_wires(QuantumScript([], tape.measurements), wires)
        tape = tape.copy(measurements=listed.measurements)
    return [tape], preprocess.null_postprocessing
