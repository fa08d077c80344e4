# The virtual clock refused a batch for its own load

Found by an independent model, testing batches.

**Symptom.** `VirtualCluster.submit_batch` raised `OverloadedError` for batches that an idle cluster accepts.

**Cause.** It admitted the programs one by one, so the first were a backlog for the last.

**Fix.** It divides the batch within the queue's limits and admits it with one `AdmitBatch`, as a gateway does.

**Cost.** A batch with a seed can have other timings than in 0.5.0.

**Test.** `tests/analysis/test_virtual_batches.py`.
