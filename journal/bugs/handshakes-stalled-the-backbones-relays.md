# TLS handshakes stalled the backbone's relays after its failure

- Finder: a model that cut the backbone's power on 400 one-core hosts.
- Symptom: its five relays had no idle time for up to 2 s, and [pairs were late](../saturated-leaders.md#on-400-hosts) in shards with healthy leaders.
- Cause, from counters in the relays: only the shards' leaders had connections to them. A relay pushes an overdue copy to every replica of its shard, and dialed up to 16 for that. The handshakes delayed its answers,
  so the leaders repeated their queries through followers, of which up to 35 then connected. The spare also dialed each shard's second successor while it loaded the programs.
- Fix: those relays and the spares keep a connection to every replica. With 57 shards, each sends 14 more keepalives a second. They replace the leaders' empty queries.
- Test: `test_failure_of_the_backbone_needs_no_new_connection_to_a_replica`. The simulator has no handshakes, so [the run on 400 hosts](../release-at-full-size.md) measures the effect.
