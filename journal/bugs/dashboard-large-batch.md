# The dashboard could not open a batch with 600 MB of counts

**Finder.** An independent model, testing large results.

**Symptom.** The dialog said "no answer" on a healthy cluster, and requested the batch again in a loop.

**Cause.** The page built a blob from an array of chunks, which Chromium could not read at that size. It would then
have parsed one string, which holds at most 512 MiB. The downloads of a batch also built single strings.

**Fix.** Bodies are streamed into blobs and parsed in segments. The dialog parses only as far as the first point's counts,
and `batch.json` is the body itself. On a real cluster, a batch of 990 MB opens, and `batch.json` and `counts.csv` download.

**Failed attempts.** Segments alone still failed on the unreadable blob. With streamed blobs, `counts.csv` failed at 990 MB,
because the click and the poll each fetched a copy. They now share one request.

**Cost.** That `counts.csv` took about 12 s. The browser's blob storage must hold the body and the download.

**Tests.** `test_batch_larger_than_a_string_opens_and_downloads`, which lowers the string limit, and
`test_opening_and_polling_a_batch_share_one_request` in `tests/gateway/test_dashboard_faults.py`.
Only the run on a real cluster covers the blob limit.
