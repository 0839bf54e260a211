# Live migration

[migration-state.md](migration-state.md) supersedes the scripts, markers and postponed deadlines described here.

## Problem

A file import needs the source's writes stopped for the whole load: 56 s for 1.2 GB. A running game needs a copy that follows
the source, and a short cutover. The server was to stay unchanged, so the tool uses only client commands. The options below
were compared by reasoning unless they have a measured figure.

## Exactly once

A replication stream has commands such as `INCR`. The unit of progress must be the slot, because only a slot keeps its
transactions through a reshard of the target.

| Option | Why not |
|---|---|
| One offset in a local file | It does not commit with the writes. |
| `MULTI` with the writes and a marker key | A request of an abandoned connection can commit after its successor has read the marker. `WATCH` would fence it, but cannot be pipelined across slots. |
| An idempotency token for each block | At 100,000 writes/s over 16,384 slots, a block is about one write, so tokens would take 360 MB for each minute of their lifetime. |
| **A script that compares and replaces the marker** | Chosen. A command with over 4,000 arguments cannot pass through Lua, so it goes alone into a `MULTI` with a token derived from its offset. |

Each connection to a source shard first rewrites all its markers, which fences earlier writers. A checkpoint per source shard
holds the offset for `PSYNC`, and the markers filter what is replayed after it.

- **A failover of the source can lose writes that the tool has applied.** `PSYNC` from the checkpoint then succeeds, although some
  slots are beyond the point where the histories branch. The tool compares its highest marker with `second_repl_offset`.
- `MULTI` and `EXEC` are dropped. Nobody reads the target before the cutover, whose offset lies between transactions.
- `FLUSHALL`, a full resynchronization and a changed set of slots all clear and reload the shard's slots. A follower ignores slots that
  its primary does not own, so the `DEL` and the `RESTORE` of a slot move, which arrive in two streams, cannot race. The price is a
  reload of both shards, and a cutover that refuses to run during a move.
- Every source shard replicates `FUNCTION` commands, in no common order. The cutover copies the libraries instead.
- A load's commands were not fenced at first, so a duplicate from a lost connection or an earlier run could undo later writes. Each now
  runs in a script that compares the marker without replacing it, which lets threads share a slot. The load ends by replacing all
  markers. Comparing only the generation would not do, because that outlives the load. A piece of a large value that is too large for
  a script stays unfenced: a duplicate can leave a temporary key behind, but the `RENAME` is fenced.

## Expiry during the lag

A `PERSIST` that the source executed just before a deadline can reach the target after it, and a late `INCR` would recreate a counter
without a deadline. A replica of Valkey expires nothing for this reason; KeelKV has no such mode. So each deadline is stored 2^51 ms
later, and the source's `DEL` expires the key.

Restoring all deadlines in the pause would take time in proportion to the keys. Instead each slot has a set of the keys with postponed
deadlines. Before the pause, the cutover drains these sets in passes and leaves only deadlines that are less than about 40 s away.
A slot's marker expires with its first restored deadline, so after a failed cutover the target's own clock invalidates the slot.

The first script examined all fields of a hash in one call, so a large hash exceeded the script time limit and failed every cutover.
No test had a large hash with more than two deadlines. A call now examines about 2,000 fields, and leaves its `HSCAN` cursor in the set.
That alone would never finish under writes, because each would start another scan. So a hash of over 256 fields gets an entry for each
written or deferred field. The horizon still counts only keys: if the scans take over 30 s and pass a restored deadline, the cutover fails.

## Bugs and wrong guesses

- The first postponement was 2^46 ms, so a true deadline above that would have been restored twice. Found by reading.
- `PEXPIREAT ... LT` after the first pass compared a postponed deadline with a restored one. Found by reading, and now tested.
- Valkey 9.1 sends RDB version 11 to a replica without `REPLCONF version`, and aborts the snapshot at a field deadline. The tool then
  made the source fork twice a second without end. It now names a version, and stops after five unfinished snapshots.
- The cutover left the checkpoint keys behind. `verify` reported them on its first run.

## Measurements

Single runs on a shared 32-core machine at load 20 to 27, with three Valkey 9.1 shards and all six KeelKV nodes on it. Rates count RDB
bytes, from the start of the command. The game has 500,000 players: 410 MB of RDB, and 640 MB in Valkey's memory.

| Data | Target | Files, before | Files, now | Live load | Pause at 100,000 writes/s |
|---|---|--:|--:|--:|--:|
| Game | 6 shards, 2 workers a node, logs on one disk | 16 MB/s | 28 MB/s | 50 MB/s | 125 ms |
| Game | 12 shards, 4 workers, logs in tmpfs, no site delay | 15 MB/s | 35 MB/s | 61 MB/s | 93 ms |
| 600,000 strings of 1,000 bytes | The same | 49 MB/s | 121 MB/s | 174 MB/s | 71 ms |

The loader used to decode, encode and send on one thread. Now one thread per file only finds where values end, and others send their
bytes unchanged. The two changes were not measured apart. A file import still decodes everything first (3.2 s for the game).

The load misses its target of 200 MB/s. In a profile of the first row's file import, the tool used about 9 s of CPU, most of it in
the check, and each of one node's two workers 4 s. The lag stayed below 1 MB.

36 load threads instead of 12 gave 64 and 192 MB/s for the last two rows, at a machine load of 10, and were not kept. About 1.5 s of
each live load pass before its first write, because a snapshot is received whole before it is loaded. Overlapping the two was not tried.

The rows above predate the fence of the load. It costs most for small keys. These are the times that the tool printed for one standalone
source and three shards, in alternating runs at a machine load of 30 to 130:

| Data | No fence | A script call for each key (kept) | A call for the queued keys of a slot |
|---|--:|--:|--:|
| 1,000,000 strings of 50 bytes | 0.8 to 1.6 s | 2.6 to 4.5 s, 2.7 times as long | 2.3 s, 2.5 to 2.8 times as long |
| 300,000 strings of 1,000 bytes | 2.1 to 3.8 s | 3.8 s, as long (one run) | 2.5 to 2.9 s, 1.2 to 1.4 times as long |

Each ratio compares adjacent runs. The guess that the call itself dominates was wrong: sharing it gained nothing and queued 32 MiB for
each thread. The cost was not profiled.

## Checks

`tests/integration/test_live_migration.py` ran against one build with three rules removed: the markers' filter, the comparison with
`second_repl_offset`, and the postponement. The test of each rule failed.
The tests of a replayed load and of a hash with 200,000 field deadlines failed on the executable from before their fixes.
