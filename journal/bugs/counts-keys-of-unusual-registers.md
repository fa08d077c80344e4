# `submit` gave other keys than Qiskit for unusual registers

**Found by.** An independent model, testing the clients; a second one confirmed it.

**Symptom.** A register over existing bits in another order gave `001` where Aer gives `100`. A bit without a register added
a group to each key.

**Cause.** Qiskit orders a key by the bits' indices, and OpenQASM by each register's own order. Only the backend converted
between them.

**Fix.** `order_registers` declares the registers over the bits in index order. A circuit with registers and a bit outside
them is refused, because Qiskit's key then omits a bit that may be measured. The backend, which returns all bits, still takes
it.

**Cost.** That refusal, and the exporter's for a condition on a whole reordered register.

**Tests.** `test_keys_follow_the_order_of_the_bits_as_in_qiskit`.
