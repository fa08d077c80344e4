# The order of `bindings` made a retry another submission

Suspected by an independent model that read the code; a test confirmed it.

A retry whose JSON library ordered the keys of `bindings` differently got 409, because the digest kept their order. It now sorts them.
Stored digests have the old order, so a retry with unsorted keys first looks for its program under that digest, which costs one read.
A body over 4 MiB is still hashed as it is.

Tests: `test_order_of_the_bindings_is_no_other_body` and the next in `tests/gateway/test_submission.py`.
