# FLUSHALL that waited for a freeze left the moved keys

**Found by** an independent model tester of the core.

**Symptom.** A client with a topology from just before a resharding sent `FLUSHALL` on an older connection while the first move had frozen its slots. It got `OK`, and 60 of 2,000 keys remained.

**Cause.** A connection is [checked for missed moves](keyless-commands-miss-slot-moves.md) only when its request arrives, because a move takes a waiting request into account.
A move does that only if the client has also flushed or read its target, and this client did not know the target. On a site address, the lag of the gateway's copy widens the window.

**Fix.** A connection also remembers which shards were listed when it was opened or last fetched the topology. While shards are to receive slots, a change of that list refuses one `DBSIZE`, `KEYS`, `SCAN 0`, `FLUSHALL` or `FLUSHDB`.
A new shard is listed 0.5 s before its first freeze, so this also covers a gateway, which a second check after the wait would not.

**Siblings.** A second independent model tester found two longer waits after the check: in a `MULTI` block, and on a site address behind a blocking command.
`EXEC` now repeats the check for such a block, and a gateway checks the command only once the blocking one has its reply.

**Cost.** An older connection can get its error 0.5 s before the first move, and then again after it.

**What remained** is fixed in [a later entry](keyless-command-waits-during-move.md): other waits, a lagging gateway, tokens and scripts.

**Tests.** `topology/flushall_during_freeze_leaves_moved_keys` and `topology/queued_flushall_leaves_moved_keys`.
