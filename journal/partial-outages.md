# A shard's outage stays with that shard

**Problem.** With one of three shards lacking a majority, submissions still succeeded, because a gateway picks a key of another shard. But `GET /v1/programs` waited 10 s and
failed, the dashboard stopped listing, and every gateway failed `/readyz`. A load balancer would then have removed all of them, and turned a third of an outage into a whole one.

**Readiness** now means that the gateway can accept a program: its compilers run, and the catalog and one shard have a leader. The body says `degraded` and names the groups.
`cluster up` and rolling restarts relied on the old meaning, so they read the body.

**Listings.**

| Option | Outcome |
|---|---|
| Always answer 200, with `missing_shards` | Rejected. A client of 0.6.0 ignores the field, and would conclude that programs are gone. A read must never return less than an earlier one did. |
| Status 206 | Rejected. Clients treat every 2xx as complete. |
| Read a surviving follower | Rejected. It can be behind, which is the same wrong answer without a marker. |
| **`partial=true` opts in, and the 503 names that parameter** | Chosen. The dashboard and `qlease list` opt in, and show what is missing. |

A fixed short timeout would have dropped a shard that is merely slow under a large listing. So a partial listing asks the shared health probe each second, and stops waiting
once every silent shard is without a leader. The second covers an election. A shard that fails between two pages counts as missing, although its newer programs are listed.
