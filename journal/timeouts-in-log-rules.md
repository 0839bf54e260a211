# The rules of the log that depend on time

[One timeout lost acknowledged writes](election-outlasts-stalled-holder.md), so a model developer went through the durations in `src/log`, and ran the scripts of `tests/regression/log` under stalls.

## Rules

The durations that are not listed only retry, pace or fail an operation.

| Duration | What a longer stall does | Outcome |
|---|---|---|
| 1 s for a connected member's promise, in a first election and after a reconnect | Lost writes after one revert | Replaced by a rule without a timeout |
| About 2 s until a new log process has the shard's time | Hid a resumed image | [Fixed](image-before-first-shard-time.md) |
| 10 s for the permission of a forced recovery | Expired during a replay | [Fixed](force-request-expires-during-replay.md) |
| 1 s for a witness | Loses writes after two restored disks and a missed move | Now 10 s. Those faults exceed what an election by all three tolerates. |
| 1 s for a first status, and for a silent connection | The node counts as down. A restarted member then still waits for it. | Kept. It matters only for a [revert that nothing shows](resumed-memory-image.md#what-remains). |
| 1 s as a gap in an observation, and as missed time | Blocks an election while a site is down | Kept. Only a *shorter* partition or revert is missed. |
| 1 s before a copy catches up with one intact member | A new replica connection reads older committed state | Kept, as the guarantees allow that |
| 1 s for a second site's cluster ID | A new data node follows one foreign disk until two sites contradict it | Kept. One disk elects nobody. |
| 1 s for the answers to an identity check | Two foreign disks without an ID accept each other | Kept. That is two faults. |
| 1 s before a lease counts as a leader after a reconnect; 100 ms for a second status before a feed | After writes were already lost, an epoch is reused, or a replica shows them until it rebuilds | Kept |
| Leases | A failover | Kept. Writes depend on no clock, and reads on two. |
| 200 ms for a third wall clock | A lifetime can be up to 1 s too long | [A known issue](two-clocks-far-apart.md) |
| 1.5 s to 2 min before a trim passes a reader | The reader loads a snapshot | Kept |
| 60 s for a backup's trim hold, and 5 s after a restart | The archive gets a gap | [Kept](trim-hold-lost-at-restart.md) |
| 3 s for the last member of an upload | It fetches the snapshot later | Kept |

## Scripts

Each script ran once while all syncs stalled, and once while single nodes got SIGSTOP. A stall lasted 1 to 5 s, and the next followed within 2.5 s at first, and within 12 s later. Only the expected failures lost keys.

| Scripts | What a stall did, or could do | Change |
|---|---|---|
| Nearly all | A `SET` of the setup got `UNCERTAIN`, or no reply | The idempotent requests are repeated until they are answered |
| Those that write large values, including `frozen_snapshot_upload_blocks_trimming` | Their replies were not checked. After a failover the snapshot was smaller than the size that the setup waited for. | `write_large_values` repeats them. That script also repeats an upload that a stall has disturbed. |
| Those that reshard, add nodes, change users or look up the primary | The step failed during an election | It waits, or is repeated |
| Those that force a recovery | For about 0.4 s after a log node goes silent, the command finds no shard that needs it | It is repeated once, and the command now [waits](force-recover-overlooks-silent-member.md) |
| `earlier_directory_votes_with_stale_proof`, `corrupt_uncommitted_tail_blocks_election`, `removed_shard_discards_left_out_writes` | A fixed sleep was too short | They wait for the condition |
| `member_resumes_with_advanced_clock` | A slow election would have hidden the expected loss | It waits longer for the loss |
| `drifted_member_blocks_election` | Site c's copy lost its connection, which is the [documented outage](drifted-member.md) | It runs on tmpfs, and starts again if the copy's output shows that |

`wall_clock_step_during_restart_stops_shard` and `clock_jump_during_site_outage_stops_shard` can still reach a [documented outage](two-sites-without-primary.md) if a process stalls for over a second at their trigger. They run on tmpfs, so that the shared disk causes no such stall.
