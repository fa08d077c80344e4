# One batch filled the dashboard's table

A batch has up to 128 programs, and the table had the newest 100 programs and no other page.

| Option | Outcome |
|---|---|
| Shards list only first programs, and the page reads each batch | One request per program of every batch and poll, all counted against the user's rate, and a batch whose first program was deleted vanishes |
| The page groups the listed programs by their consecutive IDs | Chosen. It needs no stored format or endpoint |

A page's boundary can divide a batch, whose row would then have the wrong state. So a row belongs to the page of its newest program, the page reads on until its
batches are whole or it has 1,024 programs, and later pages omit what it showed. A batch that still lacks programs says so, and is `partial` instead of `completed`.

Shares were rounded down so that 100% meant all, which printed 2/3 as 66.6%. They are now rounded to the nearest, with `>99.9%` and `<0.1%` at the ends.

An election also emptied the refusals, which only the catalog's leader held. Logging them would add writes exactly under overload, so followers copy them from the hints
that the leader sends each second. A leader's crash loses at most that second, and a restart of all replicas loses the list.
