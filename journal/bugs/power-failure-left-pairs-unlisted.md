# A power failure left the last pairs unlisted

- Finder: the simulator, which excused it; an independent model asked for the exemption's removal.
- Symptom: after a controller failed together with most of its relays, `/pairs` lacked up to half a second of pairs that processors had measured.
- Cause: the only other copies of their heralds were in the relays' memory.
- Fix: [relays sync the copies before their receipts](../synced-herald-copies.md), and read them at a start.
- Tests: `test_pairs_are_final_in_time_through_a_power_failure_of_every_node`, `test_pairs_are_listed_if_every_node_restarts_with_a_fast_wall_clock`, and `tests/storage/test_herald_log.py`.
