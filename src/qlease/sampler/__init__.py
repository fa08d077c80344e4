"""Measured bits from committed results.

At submission, `planning` chooses the shots and the methods. Once the program's last result has committed, its job
passes through:

    service   claims it, and runs the rest in a pool process under `time_sharing`
    noise     turns its recorded pairs, corrections and idle times into Pauli `channels`
    circuit   splits its circuit into independent `components`
    backends  samples each one by `stabilizer`, or by `branching` over a `dense`, `mps` or `sparse` state
    outputs   encodes the counts, and a Stim circuit's `parities` and `stim_export`
"""
