# Reading keys that are being written

[Early replies](early-replies.md) later added an exception: while an offered record is uncommitted, reads take the latest version.

## Problem

A primary changes memory before the commit. A read of such a key must not show the new value early, and a
key that is written constantly is always in that state: every read of a busy leaderboard would wait for a
commit, about 2.5 ms, against a target of 1 ms.

The last committed version is a linearizable answer for any connection that has no write or held reply of
its own, because nobody has been told of a later one.

## Options

| Way | Cost |
|---|---|
| Wait for the commit | No CPU, one commit of latency. Kept: `[server] read_committed_version = false`. |
| Apply writes to a second copy at commit | Not built. Twice the memory and twice the work per write. |
| Undo the key's writes, read, redo | Not built. Two tree updates per write in flight, for every read. |
| Derive the old version from the undo records | Chosen. Nothing per write; linear in the key's writes in flight per read. |

For a string the oldest undo record holds the old entry. For a hash the undo records are an overlay of old
field values. For a sorted set they give each change as (member, old score, new score), and

    committed rank of x = current rank of x + sum over changes of [old < x] - [new < x]

Several changes of one member cancel out, so nothing has to be sorted or deduplicated. A page is a window of
the current set, with old scores merged in and new ones taken out.

## Results

`store_benchmark`, one million members, CPU us per read, shared machine:

| Writes in flight on the key | Rank, first version | Rank | Page of 20, first version | Page of 20 |
|---|---|---|---|---|
| 0 | 1.5 | 1.3 | 1.2 | 1.1 |
| 15 | 2.5 | 1.6 | 3.8 | 2.6 |
| 150 | 10.3 | 4.4 | 20.0 | 5.0 |
| 1,000 | 58.9 | 19.7 | 138.9 | 22.9 |

The first version decoded undo records through the general effect reader, and read a window as wide as the
number of changes on both sides of the page. Now the reader is inlined for the two effects that can occur,
an absent score is NaN so that counting has no branch, and the window is first tried at the estimated rank
with a margin of four.

150 writes in flight is 50,000 writes a second on one key. Above 1,024 a read waits instead: slower reads
would lengthen the commit, which adds more writes in flight.

End to end: `keelkv bench --players 64 --leaderboards 1 --write-fraction 0.5 --rate 5000` on one shard, three
alternating runs of 3 s at a machine load of 65 to 85. Reads of hot keys, in ms:

| | p50 | p99 | CPU seconds of the primary |
|---|---|---|---|
| Committed version | 0.59, 0.24, 0.25 | 8.1, 5.2, 5.2 | 0.87, 0.91, 1.07 |
| Wait | 2.62, 1.36, 1.05 | 31.7, 15.7, 7.2 | 0.90, 0.94, 1.00 |

The p99 is that of the loaded machine. On an idle one, `bench/compare` gave 0.40 ms.

## What could go wrong

A command that mixes an old version of one key with a new version of another would split a transaction. The
store detects that and has the command run again on the newest versions. A renamed container is shared by
two entries and may have been changed under its new name, so its old name falls back to waiting. The
property test checks every read against the model's state at the LSN that the reply waits for.

The version before the result of a record group must not be read either, which 0.2.0 missed; see [random-thresholds.md](random-thresholds.md).
