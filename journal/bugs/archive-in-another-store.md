# Programs moved to a store that the admin had not chosen

**Found by** two models: one tested the archive under faults, and the other compared the code with obstore's documentation.

**Symptom.** While `/mnt` was unmounted, the shard created the archive's directory on the disk beneath, verified its objects there and dropped its rows. After the remount those programs gave 500.
An inherited `AWS_ENDPOINT_URL_S3` likewise sent every object to another endpoint than that of `archive.env`.

**Cause.** Every upload created missing parents, and nothing identified the store. obstore fills each key that its configuration lacks from the environment, and that variable outranks `endpoint`.

**Fix.** Only `archive set` creates the root, and it stores an identity object. A bundle is committed only if one client finds the identity and all of the bundle's objects after the upload. A missing manifest in a store without
the identity gives 503. The keys that decide the address are all passed to obstore. See [the design](../archive-ownership.md).

**Tests.** `tests/archive/test_identity.py` and `tests/archive/test_object_store.py`.

**Cost.** An emptied store cannot be reused at its URL. An archive of 0.7.0 that has no program yet needs `archive set` again.
