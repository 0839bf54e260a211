# Repairing selected keys

## Problem

A bug that damages one player's keys needed a restore of the whole archive into a second cluster, a manual copy, and a guess
at the time. The server was to stay unchanged. The options below were compared by reasoning; nothing was timed.

## Restoring a selection

The selection is a filter in the ordinary restore, which already finds the owner of a slot at any time and replays large commands.
For a key or a hash tag, it stops after the shard that served the slot. It still rebuilds whole shards: a script can copy a key from
another slot, so a replay of only the selected slots could lack a source.

| Selected keys that did not exist at the time | Result |
|---|---|
| Keep them | A player gets the gold back and keeps what it bought. That state never existed. It is `--keep-new-keys`. |
| Delete all selected keys first | Clients see an empty player, and a damaged archive leaves it so. |
| **List them first, and delete them after the restore** | Chosen. The list comes from the cluster, because the archive lacks the newest keys. |

A key whose archived version has expired since is deleted too. `--time` is required, because its default would undo the last
seconds of writes and repair nothing.

The importer repeats a `RESTORE` whose reply was lost. That is harmless in a new cluster, but here it would undo a client's write
between the two executions. So each replacement and deletion has an idempotency token. For a large value the token is on the
`RENAME`, which is retried by itself, because a new attempt would build a new temporary key.

The keys of a player do not change together. One transaction could not hold values of any size.

## History

| Option | Why not |
|---|---|
| Replay the shard with a `KeyObserver` | It reports neither the change nor whether a flush or a slot move deleted the keys. |
| **Decode the effects of each record** | Chosen. Only the first snapshot is loaded, for the slots that the shard served. |

A slot move logs the same effects as clients' writes and `FLUSHALL`, but only in slots that the shard does not serve. The decoder
follows the slot state in the log and ignores those slots. A large command is listed at its commit record, where a restore
counts it, for each locked key that a fragment names.

The log holds effects, so the history names no command or client, shows an expiry as a deletion and a stream's entries in their
stored encoding, and omits a `FLUSHALL` that found no keys. It is sorted in memory, and refuses more than 1,000,000 changes.

## Checks

Two tests of `tests/integration/test_key_repair.py` ran against a build without the tokens and without the filter of served slots.
The test of each rule failed.
