# A gateway refused programs while others were half idle

- Finder: the model that ran `service` on [400 hosts](../waits-at-full-size.md).
- Symptom: 182 of 52,071 programs were refused for want of a compiler. One gateway's host was 100% busy, and the median one 51%.
- Cause: a client took every 429 for the cluster's answer, but this one concerns a single gateway.
- Fix: the Python client and the load generator repeat such a request at up to two other gateways, at once and within their budget of retries. The Python client then stays at the one that accepted it.
  A caller's own key is left out: its refusal is committed, and the next gateway could take the repetition for an older request.
- Rejected: forwarding between gateways. It would send each body twice through the host that is full.
- Cost: if all gateways are full, a client sends a body up to three times. The effect on 400 hosts was not measured.
- Test: `test_submission_moves_on_from_two_gateways_whose_compilers_are_full`.
