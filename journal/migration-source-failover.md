# FAILOVER on the source selected the import

**Found by** an independent model tester of import and migration.

**Symptom.** The primary became a replica of port 0, and no server accepted writes.

**Cause.** `FAILOVER` takes the first replica whose acknowledged offset equals the primary's.

**Fix.** The import acknowledges one byte more than it has applied. No command is that short, so the offsets are never equal, and `WAIT` counts the import for the same writes as before.

**Rejected.** One byte less would end the documented count for `WAIT`.

**Tests.** `migration/source_failover_selects_the_import`.

**Cost.** `SHUTDOWN` also waits for equal offsets, so it takes `shutdown-timeout` (10 s) while an import is attached.
