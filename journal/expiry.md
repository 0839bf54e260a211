# Expiry with bounded work per request

## The problem

A reply that omits an expired key reveals its expiry, so the deletion had to be in the log first. A lookup
therefore deleted everything expired that it met: all fields of a hash for one `HGET`, and millions of keys
for one `RANDOMKEY`. With 8 million fields the worker stalled for 20 to 57 s and lost its lease. The unit
tests had checked that the background sweep writes bounded records, but not that requests do.

## The watermark

One logged number replaces those deletions: everything with an earlier deadline has expired. It is an
ordinary metadata key, so undo, replication, snapshots and the digest needed no new code or format.

- A request deletes the keys that it names, and up to 64 fields or scanned keys. Small cases therefore
  behave as before, with the same events. It hides the rest, and raises the watermark if it must.
  [Later](random-thresholds.md#two-faults-in-204000-seeds), its deletions had to raise the watermark too.
- A hash whose last field has expired is deleted as one key, and freed in the background.
- The sweep raises the watermark too, because replicas wait for it. It stays with a partly expired hash
  instead of returning after a whole cycle, and pauses while 128 KiB are uncommitted. Before, it could fill
  the whole backlog, behind which clients' writes wait.
- A slot move carries the watermark along, or a target whose time is earlier would show hidden keys again.

The shard's time never falls below the watermark. If every clock were once a year ahead, that would stop
expiry for a year. So the primary lowers the watermark through the log, once the clocks are more than a
second behind it and nothing hidden is left to delete.

## Hashes

Hiding makes `HGET` cheap, but not `HLEN`, `HGETALL` or `HRANDFIELD` with one live field among millions.

| Option | Result |
|---|---|
| Wait for the background deletion | No stall, but that client waits for many seconds |
| Filter a full scan | Each request visits every expired field |
| Separate tables for fields with and without a deadline | Two probes per lookup, merged scan cursors, and a snapshot cannot size either table |
| Put persistent fields in the deadline tree | The first `HEXPIRE` on a large hash would index all of it at once |
| **An index that starts at 1,024 deadlines** | Chosen |

The index counts deadlines per millisecond and per 1,024 ms, so a count reads at most 1,024 elements plus
one per second of backlog. It also lists the persistent fields, at about 12 bytes each. Each change of the
hash adds 8 older fields to that list, so it is complete before most fields can have a deadline. Until then
a filtered scan is proportional to its reply. While more than 15 of 16 fields are hidden, `HRANDFIELD` draws
from the first 1,024 live ones, or as many as it was asked for.

## Keys

`RANDOMKEY` tries 64 samples. It then answers from an upper bound of all deadlines, from a slot that has a
persistent key, or from a scan of 8,192 keys. If all of those fail, a few keys with later deadlines may lie
among millions of expired ones, and the request waits for the sweep without occupying the worker.

`DBSIZE` still counted expired keys until they were deleted, as in Valkey. An exact count seemed to need the
deadline counts above for the whole keyspace, updated by every session refresh. This was [fixed later](dbsize-counts-expired-keys.md).

## Result

One run, with one shard and one worker per node, on a machine that was busy with builds. The figures show the
order of magnitude only. One persistent field or key remained in each case, and no failover occurred.

| Expired together | First requests after the deadline | Deleted after | `SET` meanwhile: p50, p99, maximum |
|---|---|---|---|
| 8 million fields | `HGET` 7.4 ms, with the watermark's commit; `HLEN`, `HRANDFIELD`, `HGETALL` and `HSCAN` 0.2 ms or less | 10 s | 6, 21, 25 ms |
| 4 million keys | `RANDOMKEY` 15 ms; `SCAN` 4.8 ms; `KEYS` 83 ms, because it still visits every key | 3.4 s | 4, 13, 16 ms |
