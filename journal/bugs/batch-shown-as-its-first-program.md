# A batch's first program was shown as the batch

**Found by.** An independent model, testing the clients and the dashboard.

**Symptom.** `qlease results` printed 8 of a batch's 40 lines. The dashboard showed a running batch as completed, and its
`counts.csv` had 11 of 1,000 points.

**Cause.** A batch has the ID of its first program, and `results`, `explain`, `plot` and the dashboard asked only for the
program.

**Fix.** All resolve the ID as `status` does. `results` and the dashboard's downloads give every program's lines, each with
its `program`. `explain` and `plot` refuse a batch of several programs, and say how to choose one. A batch that lacks a
program fails `result()` and `results`, and points are located by their ranges instead of by position.

**Cost.** `--start` is refused for a batch of several programs.

**Tests.** The command tests in `tests/client/test_batches.py` and `test_commands.py`; the batch tests in
`tests/gateway/test_dashboard_faults.py`.
