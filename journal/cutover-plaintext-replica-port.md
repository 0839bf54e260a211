# A cutover over TLS refused a reachable replica

**Found by** an independent model tester of the tools.

**Symptom.** With `port`, `tls-port` and `tls-replication no` on the source, the cutover failed with "cannot pause a replica", although `--source` had that replica's TLS port.

**Cause.** The primary lists the replica's plaintext port, which the cutover took for another server.

**Fix.** If a node reports a TLS listener on the port at which it has answered, its plaintext port on that host counts as the same node. Redis 7.0 reports no listeners, so it still gets the refusal.

**Test.** `migration/cutover_fails_for_source_with_tls_and_plain_port`.

**Cost.** None.
