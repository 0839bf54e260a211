# A restarted replica missed writes that WAIT had confirmed

**Found by** an independent model tester of the core.

**Symptom.** `INCR` returned 20, and `WAIT 2` returned 2. All processes were killed and started, and `GET` on both replicas returned 18. Nothing was lost.

**Cause.** A copy served once it had reached the commit LSN that the members had stored, which lags after their restart. The [fix for gateways](restarted-gateway-misses-own-write.md) did not cover direct addresses.

**Fix.** A copy notes the highest end in the first reports of two intact members, one of which holds each committed write. Replica reads wait until it has applied that position or a later epoch.
Its role does not change, so elections, snapshots and forced recoveries treat it as before.

**Cost.** A copy that starts serves no reads while it has never reached two intact members, or while their last records await an election. Those reads get `CLUSTERDOWN` or `MOVED` after `write_timeout`. They used to get stale data.

**Not tried.** The noted end is never reset. If it came from a discarded log with a higher epoch, the copy could refuse reads until it restarts.

**Test.** `PrimaryTest.StartedReplicaServesOnlyFromTheEndThatAQuorumHasReported`.
