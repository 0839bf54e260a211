# A replica that was cut off left client caches stale

Found by an independent model tester of clients.

**Symptom.** A key that a tracking client read from an isolated replica stayed cached after that replica had stopped serving.

**Cause.** The end of the lease on the users closed subscribers, and did nothing for tracking clients.

**Fix.** It invalidates all their keys once.

**Cost.** None.

**Test.** `tests/regression/clients/cut_off_replica_keeps_client_cache.py`.
