# A crossing program waited 10 s behind one-hop traffic

Found by an independent model, testing the kernel with the timing of `superconducting` and two regions.

A region declared a crossing run ready only when all of its processors had half of their slots free at one instant. Meanwhile one-hop pairs kept
using the backbone's idle slots, and the backbone used none before the run was ready. The run started only after the stall timeout had rolled it back.

A processor now drains from its loan on: every new half must fit the region's own share until the old ones do. That is needed once for each loan,
because each later half is checked against the backbone's announced use. So each processor is remembered separately, and a second crossing run does not wait again.

The test is `test_crossing_program_starts_although_one_hop_pairs_fill_its_processors`.
