# Sharing the background threads

This supersedes the thread pools of [large-commands.md](large-commands.md).

## Problem

All shards of a node shared one first-in, first-out pool of four threads. Four `ZINTERCARD`s on 10 million members were reported to delay
a 9 ms `ZREMRANGEBYRANK` of another shard for 5.1 s, while it held its key's lock. The reads ran to their end even if their clients had left.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Serve the shards' queues in turn | The threads are already taken when the short task arrives. |
| Limit a shard to half of the threads | Two busy shards take all of them, and one alone wastes half. |
| Let long tasks yield | Every handler would need a resumable state. |
| Each queue may always run one task | Chosen. The pool adds a thread if it must, and the kernel shares the cores. |

A shard has one queue for its reads and one for its other tasks, so reads do not delay its writes either. A queue runs more tasks only while fewer than
the former pool size are running. The pool's own threads start the new ones, because a thread inherits the core that a worker is pinned to.

## Clients that have left

A closed connection and a half-closed one both arrive as the end of input, and the second still expects its replies. Only sending tells
them apart, and RESP has nothing neutral to send. TCP urgent data would do, but some proxies deliver it as ordinary data. So a read is cancelled
once its client's input has ended and it has run for 200 ms, and a client that still listens gets an error. Writes complete, as a resent token expects.

Handlers report their work before a loop, so nothing checked for a cancellation inside it. The loops of set algebra and sorting now poll.

`test_budgets.py` starts eight reads that would take minutes, and then runs large writes and reads beside them. Release 0.2 times out.
