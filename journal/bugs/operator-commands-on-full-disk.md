# A full disk lost the admin's token and misled `doctor`

Found by an independent model, testing the operator's tools. `reset-admin-token` committed the token before writing it. It now syncs a temporary file first, and renames it
after the commit. If the commit times out, the token is in `.admin.token.tmp`. `doctor` took a failed fsync measurement for a silent node, and now reports the error.

Tests: the last two of `tests/cluster/test_storage_outages.py`.

After a timeout, the new token may be valid although only `.admin.token.tmp` has it. The error now names that file; see `test_unknown_outcome_of_a_token_reset_names_the_file_with_the_new_token`.
