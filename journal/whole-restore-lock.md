# A whole restore locks the cluster and replaces everything

It supersedes [write-during-whole-restore.md](write-during-whole-restore.md). **Found by** independent model testers.

| Symptom | Cause |
|---|---|
| A script that was resent during a restore paid twice: 1,200 for 1,100 | Its key was archived on another shard than its token, and was restored first. |
| A write with a token of cluster version 1 could be undone and still be confirmed | Such a token names no key, so the tool could not invalidate it. |
| `restore --time T --replace` refunded the gold and kept the sword | It overwrote keys, and deleted no later key, token, function or script. |
| Tokens of format 1 were not restored | `TOKENSET` accepts only hashed names. They are now converted. |

All but the last come from merging an archive into a cluster that clients use.

**Fix.** The restore runs as a live migration whose source is an archive. Its slot entries already refuse writes, hide incomplete slots,
fence an earlier writer, and survive failovers and slot moves. The server gained an option of `BEGIN`, and `LOAD` of tokens and code. The
tool deletes everything and then loads. The merge logic of whole restores is gone from `token_repair.cc`.

| Rejected without building it | Why |
|---|---|
| Restore the tokens of all shards before any key | It rebuilds every shard twice, and plain writes are still overwritten. |
| `CLIENT PAUSE`, or a lock with a lease | A failover or a killed tool would expose half of the data. |
| Delete only the keys that the archive lacks | It needs the names of all keys, and gains nothing while reads are refused. |
| Let an abort keep what was loaded | That is the state of no time. |

**A first version** reused the migration's target, which waits without a limit while the cluster is out of memory. That suits a source
whose writes are spooled, but a restore into too small a cluster must fail. It also marked the slots with `APPLY`, which a full cluster refuses, before `RESET` had freed anything.

**Tests.** `tests/integration/test_whole_restore.py` and `backup/script_resend_during_whole_restore_applies_twice`.

**Cost.** Clients get errors for the whole restore, and after an interruption until it is repeated or aborted. The lock takes seven requests
for each slot. With `--replace` on a cluster that has keys, every shard is rebuilt twice, so that damage is found before the deletion.
The cluster's own archive has a gap for the duration of the load. A cluster whose upgrade is not finalized refuses a whole restore.

## An earlier run replaced a later one

**Found by** an independent model tester. A run that stalled while it rebuilt the shards had recorded nothing in the cluster. After a second run had finished, it took the lock, deleted the clients' new writes, and exited with 0.

**Fix.** A run takes a number when it connects, from an entry that outlasts the restore. It raises that entry's minimum to its number when it takes the lock, and fails if the minimum is higher.
It checks again after the swap of the control entry, because that entry is empty both before and after another run.

| Rejected without building it | Why |
|---|---|
| Store the latest run's ID at its start | A command that is then refused, for a mistyped time, would stop a good run. |
| Read an ID at the start, and swap it with the lock | Of two runs that are both rebuilding, the faster would win, not the later. |

**Test.** `backup/earlier_restore_replaces_later_one`. **Cost.** Three more commits for each restore, and one hidden entry that stays.

## A later limit failed the load after the deletion

If `maxmemory`, `proto-max-bulk-len` or `client-query-buffer-limit` (or `large-command-timeout`, found later) had been lowered since the time, `--replace` emptied the cluster and then failed at each repetition, because the settings came last.
The tool now first gives each the highest of its current, default and archived values. The archived value alone can be below the archived data, and the default alone below a value that the operator has raised for the restore.
**Test:** `backup/later_setting_fails_restore_after_deletion`. **Cost:** seven more requests, and an aborted restore leaves the limits raised. With `--keep-users`, the tool changes no setting.

## A missing right failed it after the deletion

A user without `@scripting` emptied the cluster before its first `NOPERM`. `BEGIN ... RESTORE` now checks the rights for every command of a load, and the tool probes `ACL SETUSER` with an invalid rule.
`ACL DRYRUN` was rejected because it is itself a right. **Test:** `test_missing_right_is_noticed_before_the_deletion`. **Cost:** a user needs those rights even if the archive has no value of such a type, as the manual already said.

## The status did not show the lock

`cluster status --check` succeeded while an interrupted restore refused clients (`backup/locked_cluster_looks_healthy`). A copy knows only that it has slot entries,
which a healthy live migration also has for days, so the primary of slot 0 now reads the phase in the control entry, and reports a restore as a problem, also a running one.
The command-line tool could read that entry, but would then need `MIGRATION` and a serving slot 0 for every status.

## A stalled run locked the slots again

A shard refused only the `BEGIN` of the last migration that has ended. An independent model tester paused a run just before its `BEGIN` requests, aborted it, and repeated the restore, whose end replaced that ID.
The first run then locked every slot and exited, and no control entry named its lock: 1,000 of 1,000 writes got `MIGRATING`. No data was lost.

**Fix.** A shard keeps the IDs of about 750 earlier migrations. The run's number in `BEGIN` was rejected: it changes the command, and would not cover a live migration, which has none.
**Tests:** `backup/stalled_restore_locks_slots_after_later_one` and `test_begin_is_refused_after_later_migrations_have_ended`. A shard that was added after the abort knows no such ID.

## A write succeeded beside `LOADING`, and redis-py sent it again

The shards unlock one after another, so one accepted writes while reads of another still got `LOADING`. redis-py treats that error as a broken connection, and by default resends the whole pipeline or block.
Through a router, an independent model tester saw `MULTI; INCR a; GET b; EXEC` apply twice in 4 of 5 restores. With one slot left locked, the plain pipeline `INCR a; GET b` applied four times.

**Fix.** The unlock first sends `END ... PREPARE` to every slot, after which reads are served and writes are still refused. The tester's load then had no duplicate in 10 restores.
Refusing the whole block would not help a pipeline. `APPLY` with a complete origin was rejected because a restored `maxmemory` can refuse it, and only the slots' writer can send it.
**Test:** `test_reads_are_served_before_any_slot_accepts_writes`. **Cost:** 16,384 more requests.

A participant with an incomplete slot now also refuses the whole block (`test_reads_of_a_slot_that_is_being_loaded_or_paused`).
The start of a restore or a live migration has no such window, because every slot refuses writes before any becomes incomplete. At a cutover, all are complete.
`migration abort` and `migration detach --allow-incomplete` had it, and now send `PREPARE` too (`test_incomplete_slots_serve_reads_before_any_is_unlocked`).
