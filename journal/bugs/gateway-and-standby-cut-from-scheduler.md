# One cut between coordinators blocked a gateway's submissions to a region

- Finder: an independent model, cutting two of three coordinators from each other.
- Symptom: each submission to region 0 through the gateway of coordinator 1 got 503 after 10 s. The other gateways got 201.
- Cause: a region has schedulers on only two of three coordinators. The only proxy, the standby, was on the gateway's side of the cut.
- Fix: a standby probes the active node while it forwards. If that is silent, the request goes through a catalog replica of a third coordinator, which returns the response to the gateway.
- Cost: `Forwarded` has a new field, which is sent only from protocol version 10 on. The first such submission waits for one more retry.
- Test: `test_every_gateway_submits_to_every_region_while_two_coordinators_are_cut`.
