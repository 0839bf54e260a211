# Stored replies were outside the memory budget

**Found by** a model tester.

**Symptom.** After 200 short jobs under `keelkv router -- PROGRAM`, empty nodes with a limit of 128 MiB had 215 MiB and refused all writes. Beside one idle `BLPOP`, nine clients of `GETEX` took nodes with a limit of 256 MiB to 289 MiB, and 126 of 137 small `SET`s got `OOM`.

**Cause.** The limits of the outcome table applied to each shard, whatever the node's memory. An exiting router acknowledged nothing, so its replies stayed for five minutes. With a pending request, an endpoint acknowledged only after 256 replies or a second.

| Option | Outcome |
|---|---|
| Omit or evict replies at the bound | That loses pops in a failover. |
| One counter for all tables of a node | A replica cannot refuse a committed receipt, so the primaries on other nodes would have to share that counter. Not built. |
| An equal share for each shard, from the free memory of its fullest copy | Chosen. The primary knows that already. |

**Fix.** A write with a reply above 256 bytes waits while its shard has used its [share](../docs/contributors/formats/outcomes.md#limits). A full node keeps a share of 1% of `max_memory`, so its queues can be drained.
Origins without a stream may have a second share, so that one crash stops nothing.
A router acknowledges at its exit, and the endpoint passes that on when the link ends. An endpoint sends its list of pending stamps after 32 replies, and keeps sending it while a router's client has yet to read a large reply.

A second tester broke the first version in three ways.

| Mistake | Effect | Now |
|---|---|---|
| While space was short, origins without a stream expired after 10 times `write_timeout`. | A node that paused for 20 s lost 12 of 12 blocked pops, which have no timeout (`endpoint/paused_endpoint_loses_blocked_pops`). | No shortage shortens the five minutes. |
| One reply could exceed both shares. | A crashed router with a pop of 20 MB stalled the shard's other pops for 15 s (`router/crashed_router_stalls_pops_of_shard`). | Large replies count only for each other. |
| A hung router keeps its stream, and could keep the whole share. | Other clients' pops got `OOM` after 30 s (`router/hung_router_stops_pops_of_shard`). | The largest other origin does not count. |

Several origins that hang or crash with a share each can still make writes with large replies wait and get `OOM`, until they return or expire.

**Cost.** On a full node with many shards, a shard stores only 256 KiB at a time, so large pops and `GETEX` proceed at the pace of the acknowledgements. Replies of up to 256 bytes count toward the share, but only the table's own limit refuses them.

**Tests.** `MemoryBoundsTheRepliesAndOnlyOriginsWithoutAStreamExpire`, `ShardMayForgetARouterThatHasLeft`, `memory/exited_routers_fill_memory` and `memory/blocked_client_makes_replies_exceed_max_memory`.
The model finds `BUG_ACKNOWLEDGE_ALL_WHEN_LINK_ENDS`.
