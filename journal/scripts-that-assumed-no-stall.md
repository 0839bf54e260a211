# Two regression scripts assumed that no process stalls

Found by stopping random processes of each short regression script for 70 to 400 ms.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `clients/unreported_xread_skips_entries` | The first reader got `CLUSTERDOWN`. | `kill` returns before SIGSTOP has stopped every thread, so the primary can still execute the requests that should find it paused. Letting it run for up to 20 ms at that point failed 17 of 18 runs. | `local pause`, which waits until the process has stopped |
| `clients/noloop_misses_expiry_by_own_request` | The setup read no value. | The key's lifetime of 150 ms had passed before the first read. | A round begins only once that read has returned the value. |

Four other setups now wait for a condition that they assumed: reachable nodes before `cluster init`, paused and exited nodes in `clients/script_invalidation_shows_uncommitted_value`,
and the roles and the state of a source cluster. No limit, workload or assertion has changed.

**Not changed.** Many scripts keep one connection to the primary, and fail if it moves. Continuous stalls of 80 ms made 4 of 207 scripts fail:
three after the controller had moved a [slow primary](../docs/operators/failures.md#a-slow-primary) as documented, and one whose `FLUSHALL` of all shards took over 250 ms.

**Not reproduced.** `topology/site_client_loops_on_reused_port` passed 22 runs with stalls of about 2 s. Shorter ones showed [a bug of `cluster init`](own-cluster-taken-for-another.md), which may have caused its one failed setup.

**Later failures.** Repeated runs of all scripts on a busy machine failed two more setups.
`clients/redis_py_pipeline_resends_with_documented_settings` looked up the primary during the 2 ms of a handover, so `get_primary` now waits in every script.
`clients/script_invalidation_shows_uncommitted_value` met the [cost of a later fix](observed-crash-hides-revert.md): its pause lasted until the copies closed their connections, and the shard then waited for the third member.
A pause that is 1.5 s longer reproduced that in 4 of 4 runs. The script now forces the recovery in that case, and still requires that the write never committed.
