"""The PennyLane device `qlease.qubit`, which exports each tape with `pennylane.to_openqasm`."""

import os
import warnings
from collections.abc import Sequence
from typing import Any, Self, Unpack

import msgspec
import numpy as np
import pennylane as qml
from pennylane.devices import Device, ExecutionConfig, preprocess
from pennylane.devices.modifiers import simulator_tracking, single_tape_support
from pennylane.io.to_openqasm import OPENQASM_GATES
from pennylane.measurements import SampleMeasurement
from pennylane.ops import Conditional, MidMeasure
from pennylane.tape import QuantumScript

from qlease.client.handles import ProgramHandle, Runner
from qlease.client.libraries.conversion import expand_counts
from qlease.client.qiskit.backend import QleaseBackend
from qlease.client.submission_group import SubmissionGroup
from qlease.client.submissions import SubmissionOptions, build_submission
from qlease.model.errors import InvalidInputError, QleaseError
from qlease.model.program import Submission
from qlease.model.testbed import TestbedSpec

_DEFERRAL_ADVICE = 'the QNode\'s `mcm_method="deferred"` replaces measurements by gates on further wires'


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
        pipeline = qml.CompilePipeline()
        pipeline.add_transform(preprocess.no_analytic, name=self.name)
        if execution_config is not None and execution_config.mcm_config.mcm_method == "deferred":
            pipeline.add_transform(qml.defer_measurements, allow_postselect=False)
        pipeline.add_transform(preprocess.validate_device_wires, self.wires, name=self.name)
        pipeline.add_transform(
            preprocess.validate_measurements,
            sample_measurements=lambda measurement: isinstance(measurement, SampleMeasurement),
            name=self.name,
        )
        pipeline.add_transform(qml.transforms.broadcast_expand)
        pipeline.add_transform(qml.transforms.split_non_commuting)
        pipeline.add_transform(
            preprocess.decompose, stopping_condition=_is_exported, skip_initial_state_prep=False, name=self.name
        )
        return pipeline

    def execute(self, circuits: Sequence[QuantumScript], execution_config: ExecutionConfig | None = None) -> Any:
        """Run the tapes side by side. An error or an interrupt cancels them all."""
        submissions = [
            build_submission(
                msgspec.structs.replace(self._template, source=_export_tape(tape, self.wires or tape.wires)),
                shots=tape.shots.total_shots,
                seed=self._draw_seed(),
            )
            for tape in circuits
        ]
        group = SubmissionGroup()
        try:
            handles = group.submit_all(self._backend.get_client(), submissions, self._admission_timeout_s)
            self.programs = [handle for handle in handles if isinstance(handle, ProgramHandle)]
            return tuple(map(self._build_result, circuits, self.programs))
        except BaseException:
            group.abort()
            raise

    def _draw_seed(self) -> int:
        return int(self._generator.integers(2**48))

    def _build_result(self, tape: QuantumScript, program: ProgramHandle) -> Any:
        status, wires = program.result(), self.wires or tape.wires
        if not status.counts:
            raise QleaseError(f"program {status.id} completed without counts: {status.sampling_note}")
        if status.sampling_note:
            warnings.warn(f"program {status.id}: {status.sampling_note}", stacklevel=2)
        samples = expand_counts(status.counts, self._draw_seed())[:, : len(wires)].astype(np.int64)
        results = [
            tuple(measurement.process_samples(samples[start:stop], wires) for measurement in tape.measurements)
            for start, stop in tape.shots.bins()
        ]
        values = tuple(result[0] if len(result) == 1 else result for result in results)
        return values if tape.shots.has_partitioned_shots else values[0]


def _is_exported(operation: Any) -> bool:
    if isinstance(operation, Conditional):
        return _is_exported(operation.base)
    return isinstance(operation, MidMeasure) or operation.name in OPENQASM_GATES


def _export_tape(tape: QuantumScript, wires: Any) -> str:
    if any(measurement.mv is not None for measurement in tape.measurements):
        raise InvalidInputError(f"statistics of mid-circuit measurements are not supported; {_DEFERRAL_ADVICE}")
    # The exporter writes one `id` for several wires, and ignores a postselection of 0.
    operations = [operation for operation in tape.operations if not isinstance(operation, qml.Identity)]
    if any(isinstance(operation, MidMeasure) and operation.postselect is not None for operation in operations):
        raise InvalidInputError("postselection is not supported")
    rotated = QuantumScript([*operations, *_list_basis_rotations(tape)], [qml.sample(wires=wires)])
    try:
        return str(qml.to_openqasm(rotated, wires=wires, rotations=False))
    except NotImplementedError as error:
        raise InvalidInputError(f"cannot export the tape: {str(error).rstrip('.')}; {_DEFERRAL_ADVICE}") from error


def _list_basis_rotations(tape: QuantumScript) -> list[Any]:
    """Return the gates that diagonalize all measurements. The exporter would repeat those of a shared wire."""
    rotations, wire_gates = [], dict[Any, list[Any]]()
    for measurement in tape.measurements:
        gates = measurement.diagonalizing_gates()
        rotations += [gate for gate in gates if not wire_gates.keys() & set(gate.wires)]
        for wire in _list_measured_wires(measurement):
            own_gates = [gate for gate in gates if wire in gate.wires]
            if wire_gates.setdefault(wire, own_gates) != own_gates:
                raise InvalidInputError(
                    f"{measurement} needs another basis on wire {wire!r} than an earlier measurement"
                )
    return rotations


def _list_measured_wires(measurement: Any) -> list[Any]:
    """An identity in a Pauli word is diagonal in every basis."""
    sentence = None if measurement.obs is None else measurement.obs.pauli_rep
    return list(measurement.wires if sentence is None else sentence.wires)
