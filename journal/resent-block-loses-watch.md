# Stock clients resent a transaction without its WATCH (partly open)

Found by an independent model tester of clients.

**Symptom.** After a handover or a slot move, ioredis, GLIDE and redis-py committed a watched transaction over another client's acknowledged write.

**Cause.** The block got `MOVED`, and the client resent it on a connection without the watch. A resend after `CLUSTERDOWN` has none either, because the refused `EXEC` has cleared it.

**Fix.** A watched block gets `QUEUED` and a null `EXEC` instead of those two errors, also from a gateway or in place of a held reply. The application repeats its `WATCH`, which gets the redirection.

**Cost.** A conflict is reported although no key may have changed.

**What remains.** A client that learns of the new owner before `MULTI` sends the block there at once, which no server can tell from a block without `WATCH`. It learns from a topology refresh, or from the `MOVED` of any other command.
An error in place of `MOVED` for each command of a watching connection was rejected: it would fail other callers of a shared connection, and leave the refresh.
A block with a token keeps its errors, because a null reply would state that the token is unused. So does one whose next `WATCH` would succeed here, which would otherwise be retried for ever.

**Tests.** `clients/handover_loses_watch`, `clients/slot_move_loses_watch` and `ExecutorTest.RefusalOfAWatchedBlockBecomesAConflict`. `clients/redirected_read_loses_watch` is an expected failure.

**Review.** An independent model reviewer agrees that no server can tell such a block from one without `WATCH`. An endpoint and a router send no redirection, so the client keeps its connection,
and a router answers the block of a lost watch with a conflict. The workload `watch` of `test_router_faults.py` runs on both.
