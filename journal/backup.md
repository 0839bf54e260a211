# Backup and point-in-time restore

## Problem

A restore to just before a `FLUSHALL` must have every write acknowledged by then and none sent
after, and an unreachable archive must never block a write.

## Where the archiver runs

| Option | Why not, or why |
|---|---|
| In each log node | Three copies of everything, or an election among the members. S3 credentials and stalls would sit in the commit path's process. |
| As a replica, through a log session | It would need a session per shard, and still a second path for snapshots. |
| **A separate process on the log nodes' second port** | It shares no thread with appends, and uses the requests that repair already needed. |

Polling makes the archive one to two intervals late. At the default of 5 s, 64 busy shards cost about
1.1 M PUT requests a day; one object for all shards would cut that 64-fold, at the price of ranged
reads in a restore. Not built.

## When is the archive complete up to a time?

An idle shard has no new entry to show that nothing is missing. A member's commit LSN does not show
it either: it lags the acknowledgement, and an isolated member reports an old one for ever. But a
write that was acknowledged before time t is in two sites. So the archiver notes t, asks for the log
ends, and takes the greatest among at least two voting sites. The archive is complete until t once
it has reached that LSN.

## Trimming races the archiver

A small shard is snapshotted and trimmed within milliseconds, well inside one interval, so most
snapshots would leave a gap. The archiver therefore asks the log nodes to hold the trim. The hold is
not stored, lasts 60 s, is renewed only after a round that reached the archive, and is ignored when
the disk is short. An outage costs a gap in the archive, never a write. The hold is
[now renewed during an outage too](independent-check.md#decisions-on-those-caveats).

## Physical or logical restore

A physical restore would write the log nodes' directories: disk speed, and tokens and users
included. It needs the same shard layout, a rewritten cluster map, a step on every log machine, and
invented acceptor state. A logical one rebuilds each shard in memory and sends its keys through the
importer that `keelkv import` already has. I chose that: any shard count, no new way to start a
cluster, and a dry run for free. It is slower, because every key passes through the new cluster's log.
I did not build the physical one.

A slot that is moving at the chosen time is frozen in the source and possibly owned by the target.
Served slots are restored first, and a frozen one only if no shard served it. At first a cut that
clock skew made inconsistent was refused. [backup-restorable-times.md](backup-restorable-times.md)
replaces that.

## What went wrong

- The first restore failed on every log: I had assumed that each record is a list of effects, but the
  primary also logs its state digest. The restore now compares these digests too.
- I read log objects one after the other. Against SeaweedFS over TLS, on a heavily loaded machine, a
  replay of 1,714 small objects had not finished when the run was stopped. With 16 in flight, 1,164
  objects took 4.8 s on the same machine.

## S3 through libcurl

The first client was hand-written, with about 70 lines of signing, because the executable was linked
statically and libcurl brings its protocol libraries along. It opened a connection per request, stored
each 256 KiB section as an object, and retried only 5xx replies. The tests used a healthy server, so
nobody saw that one `400 RequestTimeout` restarted a whole snapshot.

| `backup run --once` of a 100 MB snapshot, against the tests' fake server | Objects | Requests | Connections | With one `RequestTimeout` |
|---|---|---|---|---|
| Hand-written | 346 | 352 | 352 | Exits with 1 |
| libcurl, objects of up to 16 MiB | 19 | 41 | 4 | One more request |

An object holds sections of one tag, because each loader thread reads one tag in order. A restore then
needs neither ranged reads nor more than one cached object per thread. Multipart uploads would give
one object per snapshot, but leave unfinished uploads to clean up; not built.

Debian 12 has libcurl 7.88.1. I ran its `curl --aws-sigv4` against a server that rebuilds the canonical
request from the decoded URL. The request was refused without an explicit `x-amz-content-sha256`, with
an unsorted query, with a raw `/` in a query value, and with a raw `=` in the path. So the caller adds
the header and passes a canonical URL. The fake server checks every signature that way, with a prefix
and continuation tokens that need escaping.

The environment of a running process cannot change, so session tokens need a file. It is read again on
SIGHUP and after a rejection. Instance metadata and STS are not built. libcurl signs with the local
clock, so S3 will refuse a machine whose clock is far off; that shows as a failing backup.

Static libcurl needs static Kerberos, LDAP and SSH libraries. `make portable` instead copies the
shared libraries beside the executable: 27 MB, against 11 MB for the executable alone.

## A full check

The game workload with 200,000 players (429,512 keys in 4 shards, a 100 MB archive in a directory)
was restored into a 3-shard cluster in 4.1 s with `--parallel 4`, in one run on a machine under other
load. `keelkv bench` then audited 1,025,000 values there against the source's acknowledged writes,
and found none lost or wrong. Nothing larger has been restored.
