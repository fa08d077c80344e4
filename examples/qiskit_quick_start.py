"""Runs a GHZ circuit on three linked processors, explains its duration and writes `ghz.png`."""

from qiskit import QuantumCircuit

from qlease import QleaseBackend
from qlease.analysis import explain_program, plot_overview

circuit = QuantumCircuit(6, name="ghz")
circuit.h(0)
for qubit in range(5):
    circuit.cx(qubit, qubit + 1)
circuit.measure_all()

with QleaseBackend(testbed="small") as backend:
    job = backend.run(circuit, shots=2000, processor_count=3, executions=10)
    print(job.result().get_counts())
    record = job.programs[0].fetch_record()

print(explain_program(record))
plot_overview(record).savefig("ghz.png")
