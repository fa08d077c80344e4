# The dashboard misreported batches and outages

Found by a model that used 0.7.0's dashboard in Chromium. The tests are in `tests/gateway/test_dashboard_programs.py` and `test_dashboard_faults.py`, and each failed before its fix.

| How it showed | Cause | Fix |
|---|---|---|
| A running batch behind 135 newer programs had two rows, at 44% and 70%. A lookup of a batch's ID showed `partial` | A row had only the programs that the page's listings held | `batches.js` fetches the rest of a partial row, two batches per refresh at most, and again only when a program has left the listing. Later pages skip what an earlier one showed |
| A batch split into two rows during a shard's outage | Its last program was assigned only through its direct predecessor | Any earlier program assigns it |
| "No programs yet" while the user's shard was down | The note ignored `missing_shards` | It names the shard |
| Open details stayed `completed` after a deletion | A final subject was never polled | It is probed once the listing lacks it |
| `Older` took 98 presses of Tab and dropped the focus | It followed the rows, and became `disabled` | It precedes them, with `aria-disabled` |
| An ID in upper case was not found, and the note did not say what was searched | | The ID is lowered, and the note names the page |
| Badges had a contrast of 3.0; the banner had raw backticks and an operator's commands | | Darker text; `code` elements, and only the cause for a researcher |

A listing by time cannot complete a batch, because a repeated submission adds its programs at any later time. Reading each missing program would download its counts,
so the page reads the first 4 MiB of the batch's response, where the programs precede the counts.
