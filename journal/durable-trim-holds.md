# A backup that was down for 60 s left a gap although the disks had room

This supersedes the 60 s of [restore-includes-later-writes.md](restore-includes-later-writes.md).

**Cause.** The hold belonged to the backup process, and lived only in the memory of the log nodes that it had reached.

| Option | Result |
|---|---|
| A timeout of 24 hours | Tried before: `cluster snapshot` timed out after a backup was stopped for good, and a restart of the log nodes still lost the hold |
| A record in the cluster map | The backup only talks to log nodes, and would need a client user. The archived LSNs would cost a commit in each round, or stay on the log nodes anyway. |
| A field of the manifest | Survives a restart, but neither a replaced disk nor a move |
| **A file on each log node, which the members of a log merge every second** | Needs no new credentials and no consensus |

**Design.** The catalog has a random archive ID. A record has a generation, a retirement flag and an LSN for each shard, and merging takes the maximum of each, so no clock and no order of messages matters.
An outdated LSN only keeps more entries, so LSNs are synced at most every 10 s. A retired record stays, and a backup that continues its archive raises the generation.
The hold of the process remains beside it, for `--once`, for the time before the archive answers, and for clusters that are not finalized: a backup of 0.4 would never advance the archive's hold.

**The disk.** The hold yields once the free space is below two snapshots plus a third of the logs. With the limit of the process's hold, two snapshots, a disk would stay nearly full for days, and a small shard has almost no margin for a burst.
`cluster snapshot` ends, with a note, once the snapshot exists and the backup has been idle for 10 s.

**Member moves.** A new member installs the newest snapshot, so it lacks the held entries before that. Copying those first would need a new step in the catch-up protocol, and would delay the member's vote by hours of log.
Instead, the controller does not move the last member that has them. That blocks only a removal or a rebalancing that replaces all three members while the archive is behind a snapshot.

**`--once` creates no hold.** A single copy would otherwise make the logs grow until someone retires it.

**Failed attempts.** The log node first accepted a hold only after it had stored the cluster's ID and version 4. A backup that was killed in the first second of a new cluster then had none, so the backup now takes the version from the map.
Releasing a hold on a member that has already trimmed beyond it looked economical, but after a restart the stored LSN can be below the trim point of a member that has every needed entry.
The same assumption in the status made `cluster snapshot` wait forever after a restart.

**Tests.** `backup/stopped_backup_leaves_gap`, `disk_space/archive_hold_fills_disk` and `ArchiveHoldsTest`.

**Cost.** One request per second to each peer, two small syncs per 10 s on each log node of a busy cluster, and nothing in the path of a write. An operator must retire an archive that is no longer used.
The system log is not held.

## Three ways in which held entries were still lost

**Found by** an independent model tester. Each left a permanent gap, which a restore refused.

| Trigger | Cause | Fix |
|---|---|---|
| The last holder was down for one round of the backup | The backup asked only the voting members that answered, skipped the entries, and so advanced the hold. | Unless all three sites have answered without the entry, the shard's round fails for 5 minutes. The catalog stores the start of that wait, and whether the archive has had a hold, so restarts and `--once` obey it. |
| The last holder restarted while its removal waited | An unreachable node had no unarchived entries for the controller. | A status names the logs that begin after an archived LSN. If both other members do, an unreachable one moves only after `replace_node_after`. |
| Two log nodes with the log of a removed shard were removed | Only the logs in the map were checked. | A node leaves the map only if two other sites have each held log of a removed shard. |

| Rejected without building it | Why |
|---|---|
| Keep the last status of an unreachable node | A new controller has none, and one machine often runs the controller and the holder. |
| Delay every removal of an unreachable node while a hold exists | It would delay the ordinary replacement of a dead node under a running backup. |
| Wait for the absent member in every archive | An archive of `--once` runs has no hold and expects gaps, so it would fail whenever a site is down. |
| Continue after the gap, and fill it later | It avoids the delay, but needs a second archived LSN in the hold and the merging of spans. |

**A wrong first test** of the second case passed without the fix. The node had left the map before it restarted, so nothing deleted its log, and the backup found it in the configuration file. The test now checks the wait too.

**Tests.** `backup/backup_skips_entries_of_restarting_holder`, `backup/restart_of_last_holder_moves_it`, `backup/node_removal_deletes_log_of_removed_shard` and the unit tests `ArchiveHold`.

**Cost.** If the absent member never returns, the latest restorable time stays behind for 5 more minutes. The hold keeps the later entries meanwhile.
