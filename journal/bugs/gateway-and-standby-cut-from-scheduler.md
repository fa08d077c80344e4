# One cut between coordinators blocked a gateway's submissions to a region

- Finder: an independent model, cutting two of three coordinators from each other.
- Symptom: each submission to region 0 through the gateway of coordinator 1 got 503 after 10 s. The other gateways got 201.
- Cause: a region has schedulers on only two of three coordinators. The only proxy, the standby, was on the gateway's side of the cut.
- Fix: a standby probes the active node while it forwards. If that is silent, the request goes through a catalog replica of a third coordinator, which returns the response to the gateway.
- Cost: `Forwarded` has a new field, which is sent only from protocol version 10 on. The first such submission waits for one more retry.
- Test: `test_every_gateway_submits_to_every_region_while_two_coordinators_are_cut`.

## A gateway that reaches none of the region's nodes

- Symptom: every submission to that region got 503 after 10 s, although the gateway reached the catalog.
- Fix: a call that is 1 s old starts a probe of the region. If that has no answer within 1 s either, the calls go through the catalog's leader, which a serving scheduler must reach anyway. Probes continue while there are calls, and the first answer ends the detour.
- Rejected: a shorter timeout for the direct call. It would repeat the slow decisions of an overloaded scheduler, and move that load to the catalog.
- Cost: one timer for each call. The first submission after the cut takes 2 s. It needs protocol version 10.
- Test: `test_gateway_that_reaches_no_scheduler_of_a_region_submits_to_it_through_the_catalog`. It replaces an expected failure whose simulated client had no gateway code, with 4 s instead of 10 s.
