# FAILOVER on the source selected the import

**Found by** an independent model tester of import and migration.

**Symptom.** The primary became a replica of port 0, and no server accepted writes.

**Cause.** `FAILOVER` takes the first replica whose acknowledged offset equals the primary's.

**Fix.** The import acknowledges one byte more than it has applied. No command is that short, so the offsets are never equal, and `WAIT` counts the import for the same writes as before.

`SHUTDOWN` waits for equal offsets too. It sends `REPLCONF GETACK`, after which the import reads `INFO`, and acknowledges the exact offset if a shutdown is pending.

**Failed attempts.** One byte less would end the documented count for `WAIT`. The first fix let `SHUTDOWN` wait 10 s, which an independent model tester noted is when Docker kills a container, before its final save.

**Tests.** `migration/source_failover_selects_the_import`, `test_source_shuts_down_without_waiting`.

**Cost.** One `INFO` after a batch that ends with `GETACK`.
