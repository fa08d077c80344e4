# A box took no time on its idle qubits

**Found by** an independent model, testing answers. An excited qubit with only `noop` or `barrier` in a Qiskit box of one T1 kept P(1) = 1 instead of 0.368.

**Cause.** The compiler padded only qubits that had an operation in the box, and Qiskit's exporter omits idle qubits.

**Fix.** The operands of barriers and of gates that lower to nothing are padded too. The client adds a barrier over the qubits of each box that has a duration.

**Cost.** The source of such a circuit differs.

**Tests.** `test_box_pads_a_qubit_without_an_operation` and `test_idle_qubit_of_a_box_waits_for_its_duration`.
