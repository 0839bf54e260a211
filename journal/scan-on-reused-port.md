# Bug: a SCAN continued on another shard

**Found by** an independent model tester of changes of the topology.

**Symptom.** A port lost its copy and gained another shard's during a scan. The scan missed most keys of the first shard, and ended without an error.

**Cause.** Nothing checked to which shard a cursor belongs.

**Fix.** A cursor always names a slot that its shard serves, so any other is refused. Closing the port's connections would not have been enough, because clients reconnect and repeat the cursor. The cursor's format is unchanged.

**Tests.** `tests/regression/topology/scan_continues_on_another_shard.py`.

**Cost.** None.
