# Two stock clients keep a stopped gateway (open)

Found by an independent model tester of clients.

| Client | Symptom | Cause |
|---|---|---|
| GLIDE | One or two writes time out after 1 s when its site's data node returns from a planned restart. | Its debug log shows that it is still in the backoff of its reconnection when `MOVED` names that node. |
| ioredis | A client that only subscribes gets no message while its site's only data node is stopped. `slotsRefreshInterval: 1000` avoids that. | A site view lists only that node, and without a command connection nothing makes the client refresh. |

**Failed attempt.** GLIDE seemed to keep the address because a former gateway is listed with one slot. With that entry left out of `CLUSTER SLOTS`, 5 of 5 runs still failed, so the change was removed.

Listing another site's copy as a replica would give ioredis a live port, but would also send its `scaleReads` there. That was not built.

**Tests.** `clients/glide_keeps_stopped_gateway` and `clients/ioredis_subscriber_stays_on_stopped_node` are expected failures.

## Review

An independent model reviewer finds no proof that either is impossible to fix. For GLIDE, the substitute could keep serving that client's connections for longer than its backoff before it sends `MOVED`.
That has not been tried, but the cause is confirmed: the script passed 4 of 4 runs with the short `connectionBackoff` that the manual now lists, and 0 of 3 without it.
For ioredis, the rejected replica is a trade-off against the latency of reads.

The same tester saw GLIDE 2.6.2 hang for good when `MOVED` arrived during its cluster scan, also with Valkey 9.1. The reviewer sees no remedy in a server, which must redirect after a slot move.
Scans on a client of their own avoid it. No test shows it, because it depends on a race within the client.
