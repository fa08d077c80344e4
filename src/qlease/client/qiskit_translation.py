"""The translation stage of `transpile(circuit, QleaseBackend())`. Qiskit imports this module for every backend."""

import contextlib

from qiskit import QuantumCircuit
from qiskit.circuit import AnnotatedOperation, ControlledGate, Gate
from qiskit.circuit.library import UnitaryGate
from qiskit.converters import circuit_to_dag
from qiskit.dagcircuit import DAGCircuit
from qiskit.transpiler import PassManager, PassManagerConfig, TransformationPass
from qiskit.transpiler.passes.utils import control_flow
from qiskit.transpiler.preset_passmanagers.plugin import PassManagerStagePlugin, PassManagerStagePluginManager


class TranslationPlugin(PassManagerStagePlugin):  # type: ignore[misc]
    def pass_manager(
        self, pass_manager_config: PassManagerConfig, optimization_level: int | None = None
    ) -> PassManager:
        stage = PassManagerStagePluginManager().get_passmanager_stage(
            "translation", "default", pass_manager_config, optimization_level
        )
        if optimization_level in (2, 3):
            stage.append(_InlineTwoQubitGates())
        return stage


class _InlineTwoQubitGates(TransformationPass):  # type: ignore[misc]
    """The optimization stage factorizes every two-qubit gate, and raises if its definition is not exactly unitary."""

    def run(self, dag: DAGCircuit) -> DAGCircuit:
        from qlease.client.qiskit_definitions import inline_definitions
        from qlease.model.errors import InvalidInputError

        for node in dag.op_nodes():
            if node.is_control_flow():
                dag.substitute_node(node, control_flow.map_blocks(self.run, node.op))
            elif (
                not node.is_standard_gate()
                and isinstance(node.op, Gate | AnnotatedOperation)
                and not isinstance(node.op, UnitaryGate | ControlledGate)
                and node.num_qubits == getattr(node.op, "base_op", node.op).num_qubits == 2
            ):
                # The export repeats a refusal, unless parameters have been assigned by then.
                with contextlib.suppress(InvalidInputError):
                    inlined = inline_definitions(QuantumCircuit(2).compose(node.op, range(2)))
                    dag.substitute_node_with_dag(node, circuit_to_dag(inlined))
        return dag
