# An upgrade from 0.7.0 confused a copy and its original

**Found by** a model that reviewed the archive's rules of ownership, on real clusters that 0.7.0 had written.

**How it showed.**

- 0.7.0 restored a backup into another directory and archived a program there, as a rehearsal of the upgrade does. Once upgraded, that copy owned the original's bundles, and its retention erased all 6 of the original's programs.
- An original that 0.7.0 had resized after its last archived submission counted as a copy. It erased no deleted program, and a restore of its backup brought one back.

**Cause.** A directory of 0.7.0 counted as a copy if the change time of `nodes` was after the *last* archived submission. A copy's own programs move that submission, and an added node moves the change time.

**Fix.** An original directory is older than all of its programs, so the rule now uses the *earliest* archived submission. The directory's time is the earlier change time of `nodes` and `admin.token`.

**Tests.** `test_copy_in_which_release_0_7_has_archived_more_does_not_claim_the_inherited_objects` in `tests/archive/test_copies.py`, and
`test_creation_time_of_a_directory_survives_added_nodes_but_not_a_copy` in `tests/cluster/test_admin_files.py`.

**Cost.** An original whose files were all changed, as by `chown -R`, at any time since its earliest archived submission needs one `qlease archive take-over` after the upgrade.
