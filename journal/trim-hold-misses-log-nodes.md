# Log nodes trimmed before they had a running backup's hold

**Found by** an independent model tester of the operator's tools.

**Symptom.** A running backup got a permanent gap from a snapshot in its first interval, or within two intervals of moving a log to added nodes. While the archive was read-only, added nodes never got a hold.

**Cause.** The hold and its recipients were computed only at the start of a round, from the previous round's catalog and map, and only if that catalog had been written.

**Fix.** A new archive sends its hold as soon as it has a catalog. The renewal, which runs every second, follows the system log by itself, so it finds added nodes even while a round hangs.
A node that started empty waits 5 s before it trims the first log that has moved to it, which covers that second.

An independent model reviewer then found that a backup which restarts during an outage of its archive held nothing. It now holds every log until the archive first answers.

**Tests.** `backup/restarted_backup_holds_nothing_during_outage`, `backup/new_archive_lacks_trim_hold`, `backup/added_log_nodes_lack_trim_hold` and `backup/unwritable_archive_ignores_added_log_nodes`.

**Cost.** Each renewal lists the logs of each node. An added node's first trim is 5 s later, unless its disk is low.
