# The reply gate, and what a deposed primary says

## Problem

The primary changes memory before the log commits. Every reply therefore needs two facts before it
may leave: the records that it saw are committed, and no other primary had served when it ran. When
leadership ends, each held reply needs an answer that no client will misread. Five of the eight stock
clients resend a command after a closed connection, and most resend after MOVED or CLUSTERDOWN.

## Where the dependency comes from

| Option | Outcome |
|---|---|
| A table from key to its last uncommitted LSN, consulted with the keys that the command table declares (MemoryDB's tracker, as published) | Rejected on paper. Scripts, SCAN, SORT BY and lazy expiry read keys that no table row declares, and each is a separate chance to leak. |
| Every reply waits for the whole backlog | Rejected on paper: at 4,700 writes/s a shard's backlog is never empty, so every read would cost a commit. |
| The transaction records the highest uncommitted LSN that any lookup touched | Chosen. A handler cannot read without a transaction, so it cannot forget. |

## When to read the clock

A lease check needs a time that is not earlier than the execution. Reading the clock per command
costs about 20 ns, a tenth of a pipelined GET. Any later time is also safe, so the gate stamps all
replies of a batch with one reading, taken when it first tries to release them. A pause between
execution and that reading only makes the check stricter.

A write needs no lease at all. Its record can commit only if a member accepted it before promising a
later epoch, which proves that the command ran before any successor served. A write that changed
nothing has no record, so it is treated as a read.

## After demotion

Answering UNCERTAIN to everything held is correct but wasteful: after a planned handover or a short
partition the old primary is a healthy follower, and the log tells it the truth within milliseconds.
So the gate keeps the replies, and the follower resolves them:

- an entry of its own arrives: those writes get their original reply;
- the first entry of another epoch arrives: the rest will never commit, and get MOVED;
- neither happens within 1.5 s: UNCERTAIN.

Three mistakes were found while writing this down, before any test ran. Each has a unit test.

1. Comparing LSNs alone. A copy that loses and regains leadership reuses the LSNs of its lost
   records, so a later commit would have acknowledged them. Replies now carry a term number.
2. Treating the first foreign entry after a snapshot load as proof of loss. The snapshot may contain
   the write. A rebuild now leaves the term unresolved, which ends in UNCERTAIN.
3. Letting a READONLY connection read from the undone state while its earlier write was still held.
   The write's OK would have been followed by a read that does not show it. A connection that holds
   replies of an ended term now waits before it executes anything.

## Waking connections

Scanning all waiting connections on each commit is quadratic in the load: 1,000 connections and
10,000 commits a second are 10 million checks. Waiters are kept in a tree ordered by LSN and are
inserted with a hint at its end, so a commit touches only those that it releases.
