# Bug: a request ran again after a later one of its connection

**Found by** model testers of the endpoints and of the router, and by reading the code for the same mistake.

**Symptom.** On a cluster endpoint, `EVAL "return redis.call('DEL', ARGV[1])" 0 k` and `SET k won` lost the acknowledged `SET`: 119 keys in 3 of 6 crashes under load.
Through a router, a resent `GET` saw what a subscriber wrote after the same pipeline's later `PUBLISH`.

**Cause.** A request without a record executes again unless a later receipt carries its reply. A receipt carried only the replies of its own slot, although a script may use any slot of its shard.
`PUBLISH` and `SCRIPT LOAD` have no receipt, and did not wait for the router to have the earlier replies.

**Fix.** A request is *wide* if it may use slots that its keys do not name: a script, a command without keys, `SORT`, a scan, or a block or token with one of those.

| Case | Rule |
|---|---|
| A write that is wide, or follows an unacknowledged wide request | Has `kFollowsAllSlots`. Its receipt carries the client's replies of all slots, and behind a router it waits for those of earlier streams. |
| A wide request beside a transaction across shards | Neither starts while the other is unanswered. |
| A script that its shard returns, and that names a key in the slot of a later request on another shard | Is refused with `UNAVAILABLE` if either may write. This needed no fault. The endpoint remembers the script, so a repetition is ordered. |
| `PUBLISH`, `SCRIPT LOAD` and administrative commands through a router | Wait until the router has the earlier replies without a record. So do the messages of a script that has written nothing. |

| Option | Verdict |
|---|---|
| Make every script exclusive | A pipeline of scripts would take one commit for each. |
| Mark only the scripts that have left their slot | A second execution can take another branch, and a write must know before it executes whether its receipt has room. |
| Set `spans_slots` in the stored reply | A receipt would then refuse the resends of other slots that a move has redirected, so moves would cause errors. |

The stored format is unchanged, and a primary of 0.5.0 ignores the flag. The order holds once the endpoint and the primary are both upgraded.

**Cost.** In a pipeline with scripts, the replies of reads in other slots are logged once, as on a standalone endpoint. A kept reply takes 8 more bytes. `GET` and `PUBLISH` through a router take one more round trip to the endpoint.
Throughput was not measured.

**What remains.** Across shards, the refusal knows only the first declared slot of each later request, and only those that this endpoint has sent. After a router's change of endpoint,
a resent script that newly uses an undeclared key of another shard can still follow a later write there. Ordering that would serialize all pipelined scripts across shards.
A model tester showed both: `endpoint/script_overtakes_script_on_other_shard` needs no fault, and `router/resent_script_deletes_write_on_other_shard` one. None of these fixes has been built:

| Option | Expected cost |
|---|---|
| Send no request to another shard while a script is unanswered, as the standalone endpoint does | A connection runs one script for each commit, also if it declares every key. |
| Refuse the undeclared key if any later script has reached its shard, or if the request is a resend with later ones | More `UNAVAILABLE` for pipelines that share no key |
| Refuse undeclared keys of other shards on cluster endpoints, as 0.5.0 does | Such scripts need the standalone endpoint. |

**Tests.** `endpoint/resent_script_deletes_later_write`, `router/resent_read_sees_later_keyless_command`, `RouterFaults.ScriptsWithUndeclaredKeysKeepTheirOrder` with the deliberate bug `bug_carry_only_own_slot`,
`WIDE_REQUESTS` in `spec/outcomes.pml` with two deliberate bugs, and unit tests of the channel, the front and the outcomes.
