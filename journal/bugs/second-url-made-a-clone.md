# A store with two URLs made a cluster a clone of itself

**Found by** a model that tested the archive's ownership on real clusters.

**How it showed.** A `file://` store was moved, with a symbolic link at its former path, and `archive set` got the new path. The cluster began a new instance every 15 s, and erased no deleted program. With a copied store that happened once.

**Cause.** The log had a heartbeat for each URL, but the objects named only the instance. The heartbeat that was stored through one URL was thus unknown at the other.

**Fix.** A heartbeat's name includes a digest of its URL. One counter for all URLs was rejected: it may advance only once it is stored, so a former store that is gone would stop it.

**Test.** `test_second_url_of_a_store_does_not_make_a_clone` in `tests/archive/test_copies.py`.
