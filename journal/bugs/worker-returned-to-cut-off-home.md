# A worker whose spare failed returned to its cut-off home

This follows [an earlier fix](disconnected-worker-stays.md).

Another independent model then killed the spare. The worker returned to its cut-off home, and the limit kept it there for 60 s. A move for another reason now ends the limit,
and a home that was cut off is the last choice.

Test: `test_worker_whose_spare_fails_avoids_its_disconnected_home`. The real case now resumes in 4.8 s.

Later cases: [a cut-off spare, and a catalog election](worker-stayed-on-cut-off-spare.md).
