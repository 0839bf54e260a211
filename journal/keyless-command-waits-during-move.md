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

## A slow client that arrives during a freeze

**Symptom.** A client sent `DBSIZE` to two shards 0.3 to 0.6 s apart, and got 1,943 + 130 for 2,000 keys, without an error. An independent model tester found it; 0.4.0 has it too.

**Cause.** The first row above accepted every move in whose freeze the request had waited. But a move waits only 250 ms for a reader and 5 s for a flush, so a slower client may have passed the other shard before the freeze.

Only the last option was built.

| Option | Outcome |
|---|---|
| Refuse after every freeze | Also refuses new connections, such as that of `redis-cli DBSIZE`, as the failed attempt above did. |
| Accept only on the first shard | Wrong for a client that uses another order. |
| Ask the other shard when this host last read it | A new peer message, and any other client of that host, such as a monitor, decides the answer. |
| **Accept only if the connection has opened, or was told of the moves, within those 250 ms or 5 s** | Chosen |

**Fix.** The request records that at its arrival, and a gateway sends it with the rest of the check. An older connection would have been refused for the same move at its next such command, so its one error only comes earlier.
A connection that the client opens, or fetches the topology on, in the middle of a slow fan-out is still trusted, as it is [after a move](keyless-commands-miss-slot-moves.md#what-remains).

**Cost.** On a site address, an older connection whose request waits in a freeze now gets the error from the primary, and then once from the gateway. So does a single command on an older connection, which used to succeed if it met the freeze.
With `DBSIZE` every 0.9 s from one to two shards, at 20 ms between the sites, the errors did not change (one run each, the same on a direct and a site address):

| Connection | Before | After |
|---|---|---|
| New for each command | 0 of 10 | 0 of 10 |
| Kept | 9 of 10 | 9 of 10 |

**Test.** `topology/slow_fan_out_in_freeze_counts_keys_twice`.
