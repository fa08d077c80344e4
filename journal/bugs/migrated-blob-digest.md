# A follower crashed after its second upgrade

Found by `test_upgraded_cluster_serves_the_same_and_resumes_its_program[0.3.0-0.4.0]`, which failed in 3 of 6 runs with a `KeyError` in
`BlobStore.retain_programs`.

Each replica migrates a program of format 1 or 2 to a blob itself, and the cache key includes that blob's digest. One replica had a snapshot
with the blob of 0.4.0, while another replayed the log with the present release and got another digest. The leader's delta then named a key
that the follower lacked. The delta's program record names the leader's blob too, so a failover or the follower's next snapshot needed it as well.

`BlobStore._resolve_key` maps such a key to the replica's own blob of that program. No format changes.

Test: `test_follower_adopts_a_delta_whose_programs_another_release_migrated`.
