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
The system log is not held. The log of a removed shard is held, but does not delay the removal of a log node.
