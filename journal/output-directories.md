# Output directories only gain files

**Problem.** A CSV export of one program into the directory of a batch's export removed 220 of 223 files, with exit status 0. A second export of
a batch removed the tables of a program that had been deleted in between, which were the last copy. Both were found by a model that tested exports.

**Cause.** 0.6.0 asked who had written a file, and replaced whatever qlease had. But qlease's own output is exactly what a researcher cannot
get again. Three earlier fixes had each protected one kind of it: a record's submission, a batch's missing programs, and a batch's `program-N`.
All of them read manifests, and tables have none.

| Option | Why not |
|---|---|
| Put the run's identity into the index, and replace only the same run | A later export of the same run can hold less: `counts.csv` keeps its name and loses the deleted points. |
| Check that the new tables contain the old rows | It needs a reader for each format, and a rule for each manifest field. |
| Move replaced files into a numbered subdirectory | Old scripts would keep running, but a recursive glob would then mix two runs, and a loop would fill the disk unnoticed. |
| An `--overwrite` option | It must know which stale files to remove, so the index stays. `rm -r` says the same. |
| **Compare bytes: keep an equal file, refuse any other** | Chosen. |

The rule needs no index and no notion of ownership. Files are written to a staging directory, compared, and then moved in, the manifest last.
An interrupted export is a subset of the whole one, and repeating it adds the rest. Each name is first created exclusively, because a rename would replace
the file of a concurrent run that had passed the same check. A hard link would do both in one step, but FAT and some network file systems have none.

A file that the user names, such as `sweep -o table.csv`, is still replaced, as by any other tool. A PDF has a timestamp, so no repeated
plot would be equal. A table or a `qlease plot` is staged first, so a full disk leaves the earlier file.

**Cost.** A script that reuses a directory now stops with status 2. So does an export of a finished program over one that was taken while it ran,
and an export by ID into the submitter's record, which used to merge the two. A process that is killed between creating a name and the rename leaves one
empty file, which the next refusal names. Since 0.8.0 a [hard link](bugs/interrupted-export-left-an-empty-file.md) avoids that where the file system has them.
