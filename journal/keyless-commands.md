# Commands without keys during a resharding

## Problem

Every check of resharding used commands with keys, where `MOVED` makes the owner irrelevant. A command
without keys addresses a shard, and a client sends it to one primary after another. Slots can move
between two of those requests. On 9d4fcc2, `tests/fault/test_keyless_commands.py` gave:

| Input | Result |
|---|---|
| `FLUSHALL`, `SCRIPT FLUSH` and `FUNCTION DELETE` on the target, 0.5 s later on the source | 872 of 2,000 keys, the script and the library remained |
| `FUNCTION LOAD REPLACE` on each primary in `CLUSTER SLOTS`, from 1 to 2 shards | Versions 2 and 1, permanently |
| `FLUSHALL` in the same way | 130 keys on the new shard |
| `SCAN` of the target, then of the source | Keys were missing, with no error |
| On a replica, `EXISTS`, `KEYS` and `DBSIZE` in one transaction during a freeze | A key that existed and was not counted |
| A script with `DBSIZE` between two writes | An error after the first write |

The server cannot tell "flush this shard" from "flush everything, starting here". So the aim was a rule
that is right under both readings.

## FLUSHALL

Only the last option was built. The others failed on paper.

| Option | Outcome |
|---|---|
| The target's flush also deletes what it imports | Loses the source's keys if only the target was meant. |
| The target's flush restarts the move | The next attempt can finish before the client reaches the source. |
| The source forwards its flush to the shards that took its slots | Needs no time limit, but deletes keys that the topology shows on another shard, and makes the reply depend on two logs. |
| Refuse flushes during a resharding | A resharding can take hours, or wait for the memory that the flush would free. |
| **The slots wait** | Each command stays local, and a wrong guess costs only time. |

After a flush on the target, it takes no slots until the source has flushed too, or for 5 s. "Too" needs no
clock: replies carry the target's flush count, and a flush on the source covers the count known before
it. Pairing flushes by count or by nearness in time looked more live, but a loop of fan-outs in varying order
pairs the wrong ones. The price is that the order source, target also waits 5 s. The count is logged, so a
failover keeps it; `FLUSHALL` of an empty shard is therefore now a write.

A loop of writes and fan-outs showed that this alone starves the usual order, target then source: the client reaches
the source before the count does. From 2 to 1 shards, 12 of 16 moves finished in 60 s, against all in 7 s in the other
order. Moving slots that are empty when the count arrives now also cover it, which is exact too. Both orders
then took 6 s (one run each, on a busy machine).

Refusing at the end would discard a gigabyte of transfer, and waiting at the end would keep the slots frozen.
So the source asks before it freezes, and the target delays its commands without keys from its permission on.
It checks again when it takes the slots. Writing this exposed one more window: the target served `FLUSHALL`
for its old slots while its ownership record was uncommitted.

## A shard that no client knows

`CLUSTER SLOTS` cannot name a shard without slots, so a new shard owned keys before anyone could list it.
`CLUSTER NODES` had the opposite fault: it named a shard without functions, where `FUNCTION DELETE` failed.
The order is now: copy the code, list the shard, wait 0.5 s, take slots. To be listed, the shard is shown with
one slot of its first move, and redirects requests for it, as any stale map causes.

Listing all new shards at once would overlap the waits, but from 64 to 128 shards it would misdirect 64 slots
for a long time, and several clients fetch the topology on each `MOVED`.

Not solved: a client that keeps an older topology and sends only commands without keys. Refusing such a command
once on every old connection would make redis-py refresh, and would give errors to clients whose topology is right.

## Functions and scripts

The target used to add what it lacked, once per move. That kept old versions and brought deleted libraries back.

| Option | Outcome |
|---|---|
| Store code in the cluster map | Changes the meaning of per-shard commands, and cannot be atomic with `MULTI`. |
| Three-way merge against the last copy | Wrong when the target goes from version 1 to 2 and back while the source is at 2. |
| A new shard mirrors its source until a client writes to it | Loses library A, loaded before the shard was listed, when B is then loaded on both. |
| **The later load or deletion wins, per library** | Chosen. Deletions are remembered for 60 s. |

A move never deletes code that a client gave to the target. A merge can now overtake the client, whose
`FUNCTION LOAD` would then get "already exists", so for 5 s the target accepts a change that it has just merged.
Scripts that only `EVAL` sent used to become permanent when they moved, and now stay evictable. All code went
into the ownership record, which aborts the process above the record limit; each item now has its own.

## Reads

Slots also wait for a burst of `DBSIZE`, `KEYS` or `SCAN` on either shard, but for at most 5 s, because monitoring
must not stop a resharding. A scan can take longer, so its cursor carries the shard's count of slot changes and
fails after one. Valkey skips the moved keys silently. A checksum of the owned slots would have needed no
stored counter, but collides once in 363 moves.

Lua's `tostring` keeps 14 digits, and cursors had 16. They now have 14 bits of slot, 24 of position and the count
modulo 363. A page does not end between keys with the same position, which by calculation adds six keys in a slot of
100 million. `HSCAN`, `SSCAN` and `ZSCAN` had 42 bits and were never affected.

## Scripts

Admission cannot know what a script will call. Making all scripts wait during a freeze would stop the whole
shard's scripts whenever the target is down. The request is instead undone when it meets a frozen slot, and runs
again. A script that fails because an undeclared key has moved away is undone as well.

## After a handover

redis-py fetches the topology after `MOVED`, `CLUSTERDOWN` or a failed connection, and not after `READONLY`. So
`scan_iter()`, `KEYS`, `DBSIZE`, `FLUSHALL` and `FUNCTION LOAD` failed until the client sent a command with a key. `SCRIPT LOAD`
was worse: the former primary cached the script and reported success. `MOVED` is no answer, since redis-py then
computes the command's slot. The reply is now `CLUSTERDOWN`. redis-py does not retry the later pages of a scan,
so the former primary serves those: it still has every key that has existed since the scan began.

## Large elements

A chunk held 9,000 B and then an element of almost 64 MiB, and exceeded the record limit. Splitting chunks is not
enough: `RENAME` can give the largest element the longest name, so one effect can exceed the limit. Fragments of
effects would need a staging area and a new opcode, and a restore, which uses client commands, could not use
them. The log had no real limit at 64 MiB, so a record may now hold one name, one element and 4 MiB.

Two siblings: a name longer than a section was repeated for every element of its value, and a stream's pending
entries were restored in one command.

## The random test

`tests/simulation/resharding_test.cc` runs one client against up to four listed shards that never stop moving
slots, with lost, duplicated and misdelivered messages, and failovers at any record. Its model is a single shard.
It finds each of nine deliberate bugs within 13 seeds.

The first 3,000 seeds had 35 failures, all a script that survived `SCRIPT FLUSH`. The merge rules were the
obvious suspect, and were right. The flush had waited for a freeze, its primary was deposed, and it then succeeded
on the replica: the new executor had lost the call that refuses it. `tests/clients/test_keyless_handover.py`
covers that call, but had last run before the executor was merged.
With the call restored, the same 3,000 seeds passed, with about 160,000 moves and 11,700 refused attempts.

## Readers across a failover

The independent check noted that the wait for readers lived in the primary's memory, so a failover during a move let
a fan-out `DBSIZE` count a slot twice. The simulator had hidden this: it skipped the count check after any fault.

Logging each keyless read would turn it into a write. Instead, a new primary assumes that a reader came just before
its term began. With the check enabled after faults, that alone left 12 of 2,400 seeds failing: the 5 s for readers
ran from the start of the move, and waits for a flush or a failover had used them up before any reader came. The
limit now counts only the time that readers delayed the move. All 2,400 seeds pass, and `bug_forget_readers_at_failover`
shows that the check can fail.

## Readers that never pause

In version 0.2, a client that sent `DBSIZE` to both primaries within 40 ms, again and again, got totals of 2,067 and 1,943 for 2,000
keys. With pauses of 0.3 s or more between totals there was no wrong one. So the cause was the limit of 5 s: a move that had waited that
long went ahead in the middle of a count, and said nothing. The random test missed it because it paused for 300 ms before each count.

A client that alternates between the shards at equal intervals may add up (source, target) or (target, source). Every instant
splits one of these pairs, so no design has progress, right totals and no errors together. Only the last option was built.

| Option | Outcome |
|---|---|
| Wait without a limit | One monitoring loop stops a resharding for good. |
| Move in the longest pause | Right only if every count is faster than the pause. |
| Move when both shards have answered equally often | Wrong for two clients that use opposite orders, and for a client of one shard. |
| Answer with the old owner for a while | Moves the problem to the end of that time. |
| **After the 5 s, refuse what could complete a wrong total** | The same choice as for `SCAN` cursors. |

Each side tells the other, in the messages that settle the move, whether it was read in the last 250 ms. The other side logs that with
its slot change, so that a failover keeps it, and refuses `DBSIZE`, `KEYS` and `SCAN 0` for 250 ms. A client of one shard alone is never refused. The error is `ERR`, because GLIDE
would repeat a `TRYAGAIN` on the one shard and add up the wrong total. This also closes a second path: the target's pause ends after 250 ms, and it
could answer a count just before a late request for the outcome. `bug_count_keys_after_forced_move` shows that the random test now finds the fault.
