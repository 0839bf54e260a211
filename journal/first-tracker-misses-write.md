# Bug: a port's first tracking client missed an uncommitted write

**Found by** an independent model tester of clients and site addresses.

**Symptom.** `GET` returned the old value of a key whose write was still uncommitted when the client enabled tracking. No invalidation followed.

**Cause.** A port observes changes only while it has a tracker, and a read may return the last committed version.

**Fix.** Until the records from before the first tracker have committed, including that of a running slow request, the port's reads return the latest version and wait for its commit. Invalidating all keys instead would have sent a needless message to most first clients of a busy port.

**Tests.** `tests/regression/clients/first_tracker_misses_uncommitted_write.py`.

**Cost.** A read of a key with an uncommitted write can wait for one commit at that moment.
