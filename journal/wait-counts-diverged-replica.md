# WAIT counted a replica of a discarded log

Suspected in a model review of the [previous fix](wait-counts-deposed-primary.md), and then reproduced.

**Symptom.** After a forced recovery, a replica that reached the primary but no log node still had the discarded, longer log. `WAIT 2` and `WAITAOF` returned 2 at once for a write that it lacked.

**Cause.** `ReplicaWaiter` compared only LSNs.

**Fix.** The epoch of the replica's last committed record must also be one of the primary's, from its last commit on. A node of release 0.3 reports no epoch, and counts by its LSN, because `WAIT` would otherwise ignore healthy replicas during an upgrade.

**Cost.** A wait during which the epoch rises can end up to 250 ms later.

**Test.** `tests/regression/clients/wait_counts_diverged_replica.py`.
