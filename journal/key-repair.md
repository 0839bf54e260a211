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

## Tokens of undone writes

A payment with a token, a repair to before it, and a resend gave the first reply and paid nothing. The tests had checked keys, and
no token of a client. A slot holds the tokens of about 2,400 players under hashed names, so the difficulty is to find the right ones.

| Option | Result |
|---|---|
| Delete every token of the slot | Other players' resends apply twice. |
| Find the tokens in the archived records that changed the keys | Exact, but the archive lacks the newest writes, which are the most likely to be resent. |
| Store the time in the token | The cut uses the entry's timestamp, which can be a millisecond later. `history` prints exactly that time. |
| **Store hashes of the keys in the token, and keep the tokens that the archived shard has** | Chosen. It needs no clock, and costs 9 bytes for one key. That moves a token with an integer reply to the next size class, 16 bytes more. |

A request that wrote a restored and an unrestored key can be neither replayed nor repeated, so its token gives an error. Tokens are
listed before their slot's keys change. A write during the repair can therefore keep a token that it should lose, but none applies twice.

That fix only deleted tokens, and only in a repair. An independent check found its siblings: a whole restore into the same cluster kept later tokens, and a second repair to a later
time paid twice. The manual had even listed the loss of tokens in a new cluster as a caveat. Every restore now follows one rule, that a token exists exactly if its write is
part of the restored state, and writes the archived tokens with `TOKENSET`. `FLUSHTOKENS` would not do for `--replace`, because keys that the archive lacks keep their writes.

## Memory

A repair rebuilt the whole shard, so three keys of a 31 GB shard needed a machine like a data node. It now drops the effects and record groups of other slots
while it reads the snapshot and the log. A script can rename or copy between slots. If that fills a selected key, the repair starts again with all slots;
adding only the source's slot could need one pass for each link of a chain. A partial rebuild cannot compare digests, so it relies on the checksums.

The peak resident memory for one hash tag was sampled in single runs:

| Shard | Before | After |
|---|--:|--:|
| 400 MB, of which 180 MB are in the log, as entries of 20 MB | 676 MB | 255 MB |
| 400 MB, of which 20 MB are in the log | Not run | 77 MB |
| 800 MB, all in the snapshot | Not run | 38 MB |

Those values compress well. With random bytes, and a backup that ran during the writes, three keys still took over 400 MiB: 16 log objects of 16 MiB were read ahead, each
with its compressed copy. The number now falls as the objects grow. A `--match` pattern still held the whole shard, and so did `backup history`, which needs only the slot state.
A pattern now selects its slot if it has a hash tag, and otherwise filters by key. These are peaks in MiB, from single runs:

| Selection of three keys or one | 200 MB, before | After | 1,000 MB, before | After |
|---|--:|--:|--:|--:|
| `--hash-tag p` | 411 | 142 | 504 | 356 |
| `--match '{p}*'` | 535 | 147 | 1,712 | 383 |
| `--match '*}a'` | 524 | 143 | 1,712 | 354 |

The remainder was not profiled.
