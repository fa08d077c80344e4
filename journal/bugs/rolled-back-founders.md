# Rolled-back founders served beside the later members

**Found by** the model that designed [membership](../membership.md), by reasoning. **Partly fixed.**

**Symptom.** A group grows from three to seven. After a power failure the three founders return with disks and maps from before the growth. They elect a leader among
themselves and serve old data for good, while the other four wait for their votes.

**Why it cannot be prevented.** Take two runs. In one the group never grows and loses power. In the other it grows, and the founders are then given the files of that moment.
The founders' disks and maps are equal byte for byte, and so is every message that they receive until a later member reaches them. They must serve in the first run, so they serve in the second.
Nothing that the growth writes helps, because the rollback removes it. Waiting for possible later members would stop every group of three after each power failure.

**Fix, from the first contact on.** The later members campaign, so each founder gets their pre-votes. A request now carries the log time of the candidate's last commit, if a committed configuration includes the candidate.
In one log, every commit of a replica that does not know that member precedes this commit, in index and in time. A replica with a later index or time has therefore forked. It draws a history ID of its own, and the existing
rules keep it out of elections, backups and forced recoveries until its directory is emptied. The four then prove their log complete.

On real processes this first changed nothing: the later hosts asked the founders' catalog for the map at their start, took its earlier one, and so never started their replicas. A host now keeps a later map
of the history that the catalog's leader is in. In a deployment of seven, the founders alone answered 404 for a later program, 503 once the others ran, and 200 after their directories were emptied.

| Rejected option | Flaw |
|---|---|
| Step down at any request of an unknown member | A member that only missed the growth must vote for one. And both branches reuse the same terms, so a founder that then followed would splice them |
| Compare only the commit indices | The founders' is usually the lower one |
| A term from the wall clock at each cold start | It orders the branches, but the abandoned one wins |

If the later members have kept a leader, it sends appends and no vote requests, and a founder followed it where their terms agreed. An append now carries that time too. The leader's last commit would not do, because it is always
recent. So a member sends the earliest time that it knows since it joined: that of the configuration entry, or of its log's base at its start.

A leader that had restarted from a newer snapshot knew only that snapshot's time, and missed the fork. A configuration now carries the time of the entry before it, so every snapshot has the bound. One that release 0.7.0 has written lacks it.

**Still open.** What the founders accept before the first contact is lost.

**Cost.** Up to 9 bytes in a vote request and in an append, behind the fields that release 0.7.0 reads.

**Tests.** In `tests/raft/test_membership.py`, the founders stop and the group recovers every earlier command; a member that missed the growth still votes; and the time before the contact is an expected failure.
`tests/cluster/test_map_copies.py` checks the host's map.
