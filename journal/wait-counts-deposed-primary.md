# WAIT counted a deposed primary

Found by independent model testers of clients and of recorded histories.

**Symptom.** With the traffic into the former primary's site dropped, `WAIT 2` returned 2, and a `READONLY` read there lacked the write.

**Cause.** `ReplicaWaiter` compared each copy's `applied_lsn`. On a primary that includes uncommitted records, which a deposed one will undo.

**Fix.** It compares `commit_lsn`, which equals `applied_lsn` on a replica. `WAITAOF` shares the code. The choice of a successor already required the role of a replica.

**Cost.** None.

**Test.** `tests/regression/clients/wait_counts_deposed_primary.py`.
