# One memory budget per data node

This supersedes the treatment of buffers in [defragmentation.md](defragmentation.md), and the memory checks in
[large-commands.md](large-commands.md).

## Problem

Release 0.2 had one figure, resident memory, and one reaction: at `max_memory`, refuse every write of every shard
with a copy on the node. Large work looked at the free memory without reserving it, or only after it had used it.
These cases were reported with `max_memory` at 1 GiB. The last column is one run of the new code, with a client
that overwrote a small key every few milliseconds.

| Load | Release 0.2 | Now: peak resident memory; failed small writes |
|---|---|---|
| 1,000 clients of a replica each ask for 256 KB 100 times, and do not read | 17 s of `OOM` on every shard | 649 MiB; none. These clients had 4 KiB receive buffers. |
| Four `SORT_RO ALPHA LIMIT` on 10 million members | 5.6 GiB | 902 MiB; none. One sort succeeds and three get `OOM`. |
| A `MULTI` of 20 `ZUNIONSTORE`s of 3 million members | 2.3 GiB in all sites | 949 MiB; none. The block gets `OOM`, and one of five stores succeeds. |

The earlier tests filled a node with small writes, or ran one large command with ample memory. None did both.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Objection |
|---|---|
| A fixed pool for work, such as a tenth of the limit | A half-empty node could not sort or store a value of a tenth of its size. |
| Lend the free memory, and count loans against writes | A reader then makes other clients' writes fail, which is the fault itself. |
| Throw from a replaced `operator new` | It costs every small request a check, and throws in the middle of a mutation. |
| Lend the free memory, and take it back | Chosen. Writes ignore reservations. When the data grows into them, their holders fail at their next check. |

Each use has its own margin above the limit, from 2% for reads to 7% for requests. So a sort at its limit does not
disconnect the reader of a 256 KB value, and a full node can still be read and emptied. A large write can also make
reads and stalled clients give way, and waits up to a second for their memory.

## Measuring instead of estimating

jemalloc counts each thread's allocations anyway. A slow request is charged the difference since its start at every
check of its work limit, so the estimates in handlers need to be right only for one large allocation at a time.
Handlers reach the request through a thread-local `WorkMonitor`, which is null on a worker. Sections of a streamed
result are freed by other threads, and are subtracted explicitly. A sanitizer build has only the announcements.

Small requests reserve nothing. A session compares its buffers with a constant as before, now 32 KiB instead of 256 KiB.

## What went wrong on the way

| Observation | Cause | Change |
|---|---|---|
| With every buffer counted, stalled readers still took a 192 MiB node above 110% | A growing string leaves its old pages resident for the allocator's decay time. They also looked like data. | Freed buffer pages are returned at once while three times the reserved memory would reach the limit. Released memory is not counted as used until it has been returned. |
| The generated test lost a connection during the list commands | By the code, a finished slow request still counted as waiting input, so its reply looked like a pipeline of large replies. | A reply that its request has reserved never causes a disconnection. The loss did not recur. |
| `XADD ... MINID` took a 160 MiB node to 207 MiB | Streams had their own path to a large removal, with no reservation for the undo records. | They use `add_removal_work()` like the other types. |

The last two were found by `test_commands_at_limits.py`, which expands the command table and sends each request twice
at once, with a few MiB of memory or disk left. With the reservations disabled, it reports the peak memory and the failed writes.
`make test` runs its set commands, and `make soak` all families, which take several minutes.

## Costs and limits

- A refusal now fails the whole block or script. Before, one command of it got the error and the others were applied.
- A removal needs memory for its undo records. On a full node, one that needs more than 4% of the limit is refused. Smaller
  ranges and `DEL` work. A large pop with a token is a removal, and is no longer refused because of its stored reply.
- A request that is too large for the free memory gets `OOM`, and its connection is closed, because the parser cannot skip it.
- Snapshot buffers, the primary's recent log entries and buffers below 32 KiB are not reserved. They count as used memory.

Unsent messages and forwarded pipelines [later](independent-check.md#bug-stalled-clients-disconnected-a-forwarded-pipeline) got other margins.

## Shared values

A `COPY` of a hash with nine tenths of its fields deleted kept all its slabs resident, because defragmentation skipped every
shared base: another thread might be reading it. Cloning the base would need memory exactly when there is none. Instead a pass
marks the reference of each key that it visits as *confined* to the worker. Every new reference, such as a fork's, starts without that
mark, and the base moves only while all its references have it.

## Large stores in a block with a batch

A request with 2,048 to 65,536 arguments was taken for a bulk load and logged as one record, even if it also stored a large
result. It now counts as a batch only if it has no command that can store or remove a large range with few arguments.
