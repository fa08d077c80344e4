"""The translation stage of `transpile(circuit, QleaseBackend())`. Qiskit imports this module for every backend."""

import contextlib
import copy

from qiskit import QuantumCircuit
from qiskit.circuit import (
    AnnotatedOperation,
    BreakLoopOp,
    ContinueLoopOp,
    ControlFlowOp,
    ControlledGate,
    Gate,
    Instruction,
)
from qiskit.circuit.library import UnitaryGate
from qiskit.converters import circuit_to_dag
from qiskit.dagcircuit import DAGCircuit
from qiskit.transpiler import (
    AnalysisPass,
    PassManager,
    PassManagerConfig,
    Target,
    TransformationPass,
    TranspilerError,
    generate_preset_pass_manager,
)
from qiskit.transpiler.passes.utils import control_flow
from qiskit.transpiler.preset_passmanagers.plugin import PassManagerStagePlugin, PassManagerStagePluginManager

_JUMP_TYPES = {"break_loop": BreakLoopOp, "continue_loop": ContinueLoopOp}


class TranslationPlugin(PassManagerStagePlugin):  # type: ignore[misc]
    def pass_manager(
        self, pass_manager_config: PassManagerConfig, optimization_level: int | None = None
    ) -> PassManager:
        # The backend's target has no jumps, so that a pass manager without `_CheckJumpOrder` refuses them.
        # The stages that Qiskit creates after this one share the changed configuration. At level 2, init is among them.
        target = pass_manager_config.target = copy.deepcopy(pass_manager_config.target)
        for name, jump_type in _JUMP_TYPES.items():
            if target is not None and "while_loop" in target and name not in target:
                target.add_instruction(jump_type, name=name)
        stage = PassManagerStagePluginManager().get_passmanager_stage(
            "translation", "default", pass_manager_config, optimization_level
        )
        stage.append(_ExpandAnnotatedOperations(pass_manager_config))
        if target is not None:
            stage.append(_RestoreInexactCircuit(target))
        stage.append(_CheckJumpOrder())
        if optimization_level in (2, 3):
            stage.append(_InlineTwoQubitGates())
        return stage


class CliffordTTranslationPlugin(PassManagerStagePlugin):  # type: ignore[misc]
    """Qiskit's own translation. For a Clifford+T basis, Qiskit looks up `translation_method` among the init plugins."""

    def pass_manager(
        self, pass_manager_config: PassManagerConfig, optimization_level: int | None = None
    ) -> PassManager:
        return generate_preset_pass_manager(
            optimization_level,
            target=pass_manager_config.target,
            approximation_degree=pass_manager_config.approximation_degree,
            seed_transpiler=pass_manager_config.seed_transpiler,
            unitary_synthesis_method=pass_manager_config.unitary_synthesis_method,
            unitary_synthesis_plugin_config=pass_manager_config.unitary_synthesis_plugin_config,
            hls_config=pass_manager_config.hls_config,
            qubits_initially_zero=pass_manager_config.qubits_initially_zero,
        ).translation


class _ExpandAnnotatedOperations(TransformationPass):  # type: ignore[misc]
    def __init__(self, config: PassManagerConfig) -> None:
        from qlease.client.qiskit.source import build_target

        super().__init__()
        self._synthesis = generate_preset_pass_manager(
            optimization_level=0, target=build_target(), hls_config=config.hls_config, qubits_initially_zero=False
        ).translation

    def run(self, dag: DAGCircuit) -> DAGCircuit:
        from qlease.client.qiskit.annotated import expand_annotated_operation

        if "annotated" not in dag.count_ops():
            return dag
        for node in dag.control_flow_op_nodes():
            dag.substitute_node(node, control_flow.map_blocks(self.run, node.op))
        for node in dag.op_nodes(AnnotatedOperation):
            if (expanded := expand_annotated_operation(node.op, self._synthesis)) is not None:
                dag.substitute_node_with_dag(node, circuit_to_dag(expanded))
        return dag


class _RestoreInexactCircuit(TransformationPass):  # type: ignore[misc]
    """If Qiskit has expanded a matrix inexactly, returns the pass manager's input, which the export synthesizes."""

    def __init__(self, target: Target) -> None:
        super().__init__()
        self._target = target

    def run(self, dag: DAGCircuit) -> DAGCircuit:
        from qlease.client.qiskit import transpile_input

        if (circuit := transpile_input.find_input_circuit()) is None:
            return dag
        leaves = transpile_input.list_expanded_matrices(circuit, self._target)
        has_same_bits = dag.qubits == circuit.qubits and dag.clbits == circuit.clbits
        if not (isinstance(self._target, transpile_input.CheckedTarget) and has_same_bits):
            transpile_input.check_syntheses(leaves)
            return dag
        matrices = {leaf.matched.compute_key(): leaf.matched for leaf in leaves if leaf.matched}
        if all(matrix.has_exact_definition() for matrix in matrices.values()):
            return dag
        # The input still has the swaps that the init stage has replaced by this layout.
        self.property_set["virtual_permutation_layout"] = None
        return circuit_to_dag(circuit)


class _CheckJumpOrder(AnalysisPass):  # type: ignore[misc]
    """The transpiler keeps the order of a jump and another instruction only if they share a wire."""

    def run(self, dag: DAGCircuit) -> None:
        for parent in dag.control_flow_op_nodes():
            for block in map(circuit_to_dag, parent.op.blocks):
                wires = set(block.wires)
                for node in block.op_nodes():
                    if _can_exit_block(node.op) and wires - {wire for _, _, wire in block.edges(node)}:
                        raise TranspilerError(
                            "a loop has a variable or bit that its break_loop or continue_loop does not depend on, so "
                            "transpile could move an instruction across the jump; run the circuit without transpile"
                        )
                self.run(block)


def _can_exit_block(operation: Instruction) -> bool:
    if isinstance(operation, ControlFlowOp) and operation.name not in ("for_loop", "while_loop"):
        return any(_can_exit_block(item.operation) for block in operation.blocks for item in block.data)
    return operation.name in _JUMP_TYPES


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
