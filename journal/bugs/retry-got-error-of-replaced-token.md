# A retry with a new token got the 401 of the replaced one

Suspected by an independent model, reading the gateway. Requests with one `Idempotency-Key` share a submission, which the catalog authorizes with the first request's token.
If that token was rotated meanwhile, a retry with the new one failed too. A request that only joined now submits by itself after that error.

The test is `test_retry_with_a_new_token_does_not_get_the_error_of_the_replaced_one` in `tests/gateway/test_submission.py`.
