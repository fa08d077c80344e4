# A truncated object looked like an outage, and a directory archive failed in deployments

**Found by** two models, which truncated packs in SeaweedFS and read the code. The last three rows were not run on a deployment, before or after their fix.

| Symptom | Cause | Fix |
|---|---|---|
| A truncated pack gave 503 without the object's name | S3 answers 416 to a range after the end | A failed range request asks for the object's size, and is empty if the object ends before it. The digest then fails |
| The systemd unit could not write a `file://` archive | `ProtectSystem=strict` makes every mount read-only | `ProtectSystem=full`. The unit cannot know the path, which `archive set` chooses later |
| Hosts with different UIDs could not read each other's objects | Modes 0700 and 0600 | A root directory with mode 2770 shares new objects with its group |
| A file call that hung stopped every job, without an error | Calls had no timeout | A call fails after 60 s. No other is made to that URL until it returns |

**Tests.** `tests/archive/test_object_store.py`, and `test_call_that_hangs_is_reported_and_stops_no_other_store`. The unit has none.

**Cost.** Outside `/usr`, `/boot`, `/etc` and the home directories, file permissions alone now limit what the service writes.
