# A leader with a slow link kept leading

Found by an independent model, testing the core with a proxy on one coordinator's connections.

## How it showed

With that link at 1 Mbit/s, or with a delay that rose to 0.35 s within 4 s, the shard kept its leader beside a healthy majority, and pairs became final late. Messages kept arriving, so nobody saw silence.

## Fix

A follower measures how late appends arrive: by the growth of their one-way delay, and by the round trip that the leader reports. If that stays above the election timeout, it sends the
other followers as many bytes as the leader did in one timeout. If a majority agrees that the leader is slow, and answers four times as fast, it campaigns without a pre-vote.
The former leader is not preferred for 60 s, doubled each time, because an idle link shows no lack of bandwidth.

## Failed attempts

- The leader asked for the probes and then handed over. Both messages waited behind its entries, and at 1 Mbit/s 1,018 of 24,987 pairs were still late.
- A probe as large as the leader's backlog blocked the followers' own links. With equally slow links that caused five elections in 10 s.
- Measuring the round trip at every reply made one long message look like a slow link. Only a new echo counts.

## Result

On real processes at 1 Mbit/s, 3,305 of 3,929 pairs were late before, and none of 26,638 and of 26,155 afterwards. With the rising delay none of 34,117 was. Each run had one election.

## Tests

`tests/consensus/test_slow_links.py`.
