# A start after one by root did not name its cause

Found by an independent model, testing a service user. One `cluster up` as root left `vote` files that only root could read. The owner's next start failed with a replica's `PermissionError`, and no remedy.

`cluster up` and `qlease node` now look for such files before they change anything, and name the file, its owner and the `chown` command.

Test: `test_start_names_the_owner_of_a_file_that_it_cannot_read`.
