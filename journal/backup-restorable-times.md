# Keeping a reported time restorable

## Problem

Backups reported health and could not be restored. Each case was reproduced on a running cluster.

| Input | Result | Cause |
|---|---|---|
| Two `--once` runs with a trim between them | The first run's time was refused | The catalog had one "complete until" per shard, and the second run overwrote it |
| One entry an hour ahead | 200 of 301 keys, exit code 0 | The replay stopped at the first late timestamp |
| The backup's own clock is 1,000 hours ahead | A time in the future was reported | That clock stamped the catalog and drove retention |
| The restore's clock is an hour ahead | A 30-minute session was skipped | The importer compared deadlines with it |
| The directory is moved away, or an object is deleted | Healthy metrics | Nothing was ever read back |
| A second backup | A gap in the first | A log node kept one trim hold |
| A shard is removed | The last interval was refused, inside the reported range | Its log was deleted at once |

The tests had one backup, right clocks and a reliable store, and restored soon after archiving. The
common root was that `backup status` and `restore` decided separately what was restorable. Now both use
one function of the catalog, which keeps every span of consecutive entries. The catalog also lists the
shards with their lifetimes, so a restore no longer depends on the system log's timestamps, and that log,
with its password hashes, is no longer archived.

## Where to cut a log whose timestamps may be wrong

I worked through these on paper, and built the last two.

| Rule | Counterexample |
|---|---|
| Stop at the first late entry | One entry that is ahead hides all later ones |
| Continue to the last early entry | One entry that is behind pulls in a later `FLUSHALL` |
| Minimize the entries on the wrong side, or keep the longest ordered subsequence | 1,000 entries that are ahead outvote the 100 right ones that follow |
| **Windows**: each log object's name says between which two rounds its entries appeared | Old archives have none, and a first round's window is wide |
| **Feasibility**, inside a window: at a step back, the preceding entries were ahead if they fit into the time that really passed; otherwise the new one is behind | An error that lasts longer than its own size |

The cut is found as an LSN first, and the snapshot is then chosen by LSN. An entry whose timestamp is
ignored is included, because a missing write cannot be noticed and an extra one can: the tool prints the
time that excludes it. The cost is one more read of the objects whose windows contain the time. For
a version 1 archive, that is the whole log after the base.

What remains undecidable in old data: an entry that is ahead but still in order and within the archive's
time, and a timestamp that is behind on the snapshot that begins a span. A version 1 catalog has also
forgotten how complete its earlier spans were, so they end at their last entry.

The archiver's time is the median of the log nodes' clocks. Its own votes only between exactly two, and
retention then uses the earlier of those two. Retention compares the time at which a snapshot was
archived, never its timestamp, and counts back from the latest restorable time, so that a long outage
expires nothing.

## Verification

Reading everything back would double the traffic of 50 GB an hour. Listing is cheap per object, but a week
of 64 busy shards at 5 s is 7.7 million objects. So a round reads the catalog and at most 16 objects, and
a shard's turn lists it and reads one object in 64: about one list request per round. At that size a
missing object is found within half a day (calculated, not measured), a moved archive in one round, and
corruption only by sampling. `backup status` lists everything, and `restore --check` reads all that a
restore needs. It used to count keys only, and passed on a list that the cluster then refused; it now runs
the importer's commands through the real handlers and the record limit.

## The model test

`tests/unit/backup/model_test.cc` runs two production archivers, with retention, verification and restore,
against three modelled log nodes with real entries and snapshots. It draws trims, moves between skewed
shards, added and removed shards, a stopped node, one wrong clock, wrong timestamps, crashes, failed and
half-failed writes, and damaged objects. Ten deliberate bugs are each caught within 12 seeds. It does not
model uncommitted entries that are later truncated.

It found six bugs in the rewrite, after the existing real-process tests had passed:

1. A shard that was added and removed between two rounds was never archived. A trim hold now covers
   shards that its reader has not seen, and the controller keeps a held log.
2. A slot without an owner at the cut was taken from an earlier move's frozen copy.
3. Or it was taken from the first shard that owned it later, even after another move.
4. The verifier accepted a corrupt object because an overlapping one had its entries, but the restore
   read the corrupt one.
5. Verification stopped while the cluster was unavailable. My first guess was that retention discarded
   its result. That was true too, but the seed still failed. The first fix then crashed on a shard
   whose archiver did not exist yet.
6. A snapshot that was copied to repair damage used its own timestamp, which was an hour behind, and
   replaced the results of earlier times. One seed in several hundred showed it.
