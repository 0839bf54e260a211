# Shards forgot endpoints and routers that were alive

**Found by** two model testers.

**Symptom.** Without any fault, a long pipeline through a router got 150 `UNAVAILABLE` and one `UNCERTAIN`, and an `INCR` got `UNAVAILABLE` after 37 slot moves. The expiry also deleted stored replies, so a resent pop would have lost its element.

| Cause | Fix |
|---|---|
| A router listed a session as pending only if its last reply was old. A pipeline that advanced slowly held back the acknowledgement of all other clients' replies. | It also lists a session whose oldest stamp is old. |
| A full table expired its largest origin, also one with a stream. | It refuses that origin's writes with `OOM` until it acknowledges. Waiting was not chosen, because the acknowledgement can depend on the waiting write. |
| An import with a higher fence ended the origin's streams without noting the time, so the origin seemed idle since the machine's boot. | Each end of its streams sets that time. |

**Cost.** A router sends the ranges of such pipelines with its acknowledgements.

**Tests.** `AcknowledgementPassesAPipelineThatAdvancesSlowly`, `OriginThatNeverAcknowledgesIsRefusedWithoutHarmToOthers`, which replaces a test that required the loss, and `OriginWhoseStreamAnImportEndsKeepsItsReplies`.
The model finds `BUG_EXPIRE_ORIGIN_OF_FULL_TABLE` and `BUG_OMIT_RECEIPT_IN_FULL_TABLE`, and the simulator `bug_expire_connected_origin`.
On running clusters: `router/long_pipeline_expires_routers_origin`, `router/long_pipeline_makes_failover_lose_pops` and `endpoint/slot_move_expires_origin_at_once`.
