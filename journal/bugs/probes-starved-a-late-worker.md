# Probes took all the time of a late worker

- Finder: a model that profiled a backbone with 5 to 12% of a core during a burst of 800 programs.
- Symptom: the worker had no turn for 1.3 to 2.5 s, so it moved to the spare and back eight times in 32 s.
- Cause: every replica of a group probes a worker that its leader suspects, and repeats that until it answers. Each request built and encoded a status, in 0.26 ms, and 392 of them waited at once.
- Fix: the requests of one turn share an encoded status.
- Test: `tests/devices/test_status_requests.py`.
