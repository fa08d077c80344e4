# A pinned batch reserved the whole running limit

This follows [an earlier fix](batch-deadline-assumed-equal-links.md).

An independent model found that a pinned batch reserved the whole running limit, although only six of its programs ran, so other users' deadlines were refused. Planning now stops at a plan on a link that the batch
itself makes hot. Stopping once twice the plans gained under 15% was tried first, and refused attainable deadlines.

Test: `test_pinned_batch_leaves_room_for_a_deadline_on_another_link`.
