# Why there is no change stream

A stream of committed changes as Redis commands was planned, and dropped before any code. It had seemed to need only `CommittedReader` and `ChangeReader`. Reading those showed what else it needs.

| Obstacle | What it needs |
|---|---|
| A list's effects have an index but no length, so a reader without the data cannot tell `RPUSH` from `LINSERT`. No command inserts or removes at an index. | New effects that say which end or pivot they concern |
| A stream is a sorted set of records, and removals by rank name no ID. | Effects with the IDs, or a reader that holds the data |
| A record group's fragments have temporary keys, and `ChangeReader` keeps them in memory until the commit. | A cursor inside a group, and a second read of the log |
| A trim hold belongs to an archive, and `status` and the finalization treat it as a backup. | Holds that expire |
| A part's `RELEASE` does not know how many parts its transaction has. | That count in the decision and in the record |

The [causes](../docs/contributors/formats/slot-state.md) of a slot move already give the order between two logs. The first two rows change a stored format, so they are cheapest before a cluster version is released.
