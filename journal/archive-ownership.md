# Who may erase an archived object

## Problem

The archive has the only copy of a program, and in 0.7.0 every cluster with a pointer to a bundle could rewrite it. A model that tested backups showed five losses or wrong answers with one root: a shard acted in
a store that it had not identified, on objects whose other users it did not know, or on a decision that it had not committed. The bugs are [retention](bugs/retention-outlived-its-period.md),
[the wrong store](bugs/archive-in-another-store.md), [copies](bugs/copy-erased-programs-of-the-original.md) and [restores](bugs/restore-undid-archived-deletion.md).

A fix had to work while 0.7.0 can still lead or come back. So all new state is in objects and in one row, which 0.7.0 ignores. Only the request for a take-over needs protocol version 10.

## Telling a copy from the original

Only the last option was built.

| Option | Verdict |
|---|---|
| The history ID | A copied directory has the same one |
| A lease in the store, which the running owner renews | A drill during an outage of the original wins it |
| A random ID in a file | It is copied too |
| **A hash of the history ID and, on one machine, of the directory's path and inode** | Chosen. It needs no stored state |

A forced recovery and a renamed directory also count as copies. That errs toward keeping data, and one command undoes it. [Clones](bugs/copy-erased-programs-of-the-original.md) need more.

A bundle's prefix names its creator, so ownership costs no row. A take-over stores one *claim* for each creator and store, beside the store's identity, and one listing returns both. Separate requests could have
found the identity before an unmount and "no claims" after it.

Bundles of 0.7.0 name no creator. Requiring a take-over from every upgraded cluster would have stopped erasure on all of them, and version 9 cannot ask for one. The first leader of this release claims them, unless
its superblock shows a restore or a forced recovery. A copy of a directory of 0.7.0, as for rehearsing this upgrade, has no such mark, and no file in it has its own path. But its `nodes` directory and its token file have
change times after the earliest archived submission, which an original has only after a `chown` or the like. That, too, errs toward keeping data.
My first rule compared only `nodes` with the last submission, and was [wrong in both directions](bugs/upgrade-confused-copy-and-original.md).

A deployment of 0.7.0 has no such evidence, so its first leader of this release begins an instance with a [unique ID](bugs/upgraded-copy-shared-its-instance.md), and [registers it at once](bugs/replaced-disk-lost-the-founder.md).
Until its take-over, [a backup of 0.7.0 ignores its deletions](bugs/backup-from-before-the-upgrade-undoes-deletions.md).

## Fencing without conditional writes

Some S3 servers ignore conditions, so the order of requests does the work. The old owner stores a manifest, and then reads the claims before it commits or deletes. The new owner stores its claim, and then lists the prefix.
One of them sees the other. The new owner therefore builds on the last complete generation, and not on its pointer. It skips one that has a program which its own lacks, and one that 0.7.0 wrote, because 0.7.0
uploaded before it decided.

My first plan was that a copy abandons an upload that it inherits. An existing test showed the cost: the abandoned upload would keep the bytes of programs that are deleted later. A copy now verifies and commits the
owner's upload if that is complete, and otherwise uploads under its own prefix.

## A deletion that survives a restore

| Option | Verdict |
|---|---|
| Acknowledge after the rewrite | Waits behind the move of 64 MiB, and a copy may not rewrite |
| Commit, and then store a marker | After a 503 the retry gets 404, which means success |
| **Store a marker, and then commit** | Chosen. A deletion that got 503 may take effect after a restore, as any unknown outcome may |

A marker names its instance. It applies to that instance's descendants and, if that has owned the bundle, to all others. So a drill's deletions reach neither the original nor the next restore.
A reader lists the prefix only of bundles that it did not create.

A tombstone has no user and no size. Adding them would have kept deleted users' names in the store, and not repaired a cluster that 0.7.0 had already overcharged. Each new instance instead reads every manifest once, and
corrects its sums by user.

## Retention

A retention version in the deletion's command would have protected only version 10. The leader proposes both kinds of command, so it suffices that it proposes no expiry while a new period is in its log and not applied.

## What a take-over leaves

It deletes nothing that the cluster does not point to. Bundles that were begun after the backup are the only copy of what was submitted then, and an operator who restored the wrong backup still needs them.
A take-over by mistake is thus undone by another. The price is that those programs stay for ever.

Such an *orphan* also has programs that the backup had on its disks, and these stayed in the store after their users had deleted them. A take-over now searches the store for the orphans of the instances that it has claimed,
and commits a row for each with the IDs that the shard has too. An upload that a change of the URL interrupts gets the same row. A later pass rewrites an orphan without the programs that have a tombstone of a deletion.
A program that a forced recovery has lost stays, because the orphan may be its only copy.

| Rejected | Flaw |
|---|---|
| Add the orphan to a period | Its other programs would come back, without a quota or a position in the order of submissions |
| Erase every duplicate at the take-over | The later backup would lose programs that nobody has deleted |
| Search the bundles of 0.7.0 too | They name no creator, so they may be those of another cluster at the same URL |

The search takes up to 257 listings, and one manifest for each orphan. After any deletion, the leader looks up the orphans' IDs, at most every 10 s.

## Cost

By the code, a move takes three more listings per bundle, a deletion one more write and one listing before its reply, and a rewrite three more listings. The first read of an inherited bundle, or of one of 0.7.0, takes one more listing.

## Simulation

`python -m tests.archive.copy_campaign` adds two things to the archive's fault campaign: a retention period that is withdrawn while the store is slow, and a second cluster, restored or copied, that runs on the same objects.

| Defect put back | Seeds that fail |
|---|---|
| Expiry uses a limit from before its read of the manifest | 5 of 12 |
| Every instance owns every bundle | 3 of 8, on the first schedule |
| No recount | 5 of 8, on the first schedule |

The first schedule found the retention defect in none of 16 seeds: with a slow store, the archiver's other jobs kept expiry from running at all. The period now often comes after the other work has ended.

The campaign found one bug in the new code. An owner that was replaced during an upload abandoned it, and the upload stayed for ever once that cluster took over again. It now keeps the upload pending.

With the fixes, seeds 0 to 99 of this campaign passed, and seeds 0 to 23 of the earlier one. A run on real processes went from 0.7.0 to this release, back and forward again, with a restore and two copies of the directory.

Seed 207 later failed: with the claim on the shard's name, a take-over made five calls to a slow store, and each attempt outlasted its client. It now makes two for each store.
