# A command for the whole shard missed the slots that moved while it waited

**Found by** an independent model tester of the promises. This extends [the check at arrival](keyless-commands-miss-slot-moves.md).

**Symptom.** `FLUSHALL` returned `OK` and left 248 of 500 keys, behind a large write on a direct address and behind a slow pipeline on a site address. `DBSIZE` returned 999 for 2,001 keys.

**Cause.** A connection was checked for missed moves only when its request arrived, and a site client only on its gateway. A token gave the request a slot, which skipped the check. Scripts were never checked.

**Fix.** A request for the whole shard records the shard's last move and the last listed shard when it arrives. A gateway sends both to the primary, as session state that changes only while no request is unanswered. Each attempt compares them:

| Request | Refused after a move |
|---|---|
| `DBSIZE`, `KEYS`, `SCAN 0`, `FLUSHALL`, `FLUSHDB`, also with a token or in a block | Unless each attempt found a freeze or no primary, and no shard was listed meanwhile |
| Changes of functions, `SCRIPT FLUSH` | If a shard was listed meanwhile. Code reaches the known shards in any order. |
| A script without declared keys that calls one of the first row | Once for each connection, if the move followed the connection's topology. Its writes are undone. |

A script with declared keys is not checked. It addresses a slot, and `KEYS` with a hash tag is a common way to clean one up.

**Failed attempt.** The first version accepted exactly the move that the committed slot state named as frozen or importing at the arrival, if the client knew its other shard, and applied that to functions too.
`Resharding.CommandsWithoutKeysAgreeWithOneShard` failed on each of its first 16 seeds, mostly with refusals of clients that the move had waited for. A freeze stops admission before it commits, so the committed state does not name it yet.

**Cost.** A request with a token is parsed once more to find its command. A gateway's copy learns of a move a few milliseconds after the primary, and a command in that interval gets the error from the primary and then once from the gateway.
A primary of 0.4.0 does not take the new item, so forwarded commands keep the old check during a rolling upgrade.

**Tests.** `topology/flushall_behind_large_write_leaves_moved_keys` and `topology/paused_requests_miss_moved_slots`.
