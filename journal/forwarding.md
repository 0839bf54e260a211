# Forwarding with fences

## The problem

A stock client holds connections into every site. When a site goes silent, the server fails over in 0.16 s, but ioredis and node-redis
still hung after 61 s. A client that does time out cannot know whether its writes were applied. [Site ports](site-ports.md) keep the client in its own
site, so some node there must pass its requests on, and must find out what became of them. docs/contributors/forwarding.md describes the result.

## Where the outcome of a request is kept

| Option | Cost | Decision |
|---|---|---|
| An implicit idempotency token for each write | A key with a deadline in every copy and snapshot, and a second record when it expires | Rejected without building it |
| A session table in the shard's state, as in Raft | It enters snapshots, digests and slot moves, and needs a rule for expiring sessions | Rejected without building it |
| A receipt in the record, which only the gateway reads | About 10 bytes and the reply for each write. No state. | Chosen |

The third works only because the gateway is a replica, and so reads the log anyway. Its price is that a gateway which loads a snapshot cannot
tell what it has skipped, and answers `UNCERTAIN`.

The receipt is a prefix of the record and not an effect. As the first effect it would have hidden the key that a replica prefetches, and as the last it would have
been found only after the record was applied. The LSN of the fence serves as the stream's ID, because the log already guarantees that it never repeats, and it takes 4 or 5 bytes.

## Decisions that removed code

- **The primary's own site clients are forwarded too**, within the process. The first plan executed them directly and kept their requests for the case of a demotion,
  which would have been a second implementation of every rule. The single path needs one addition: a primary never applies its own committed records, so it sees no
  receipts for them. At the end of a term the stream therefore delivers every reply up to the last committed record. `bug_skip_final_replies` shows the second application without that.
- **No request is sent before the fence has committed.** Sending requests behind the opening would save a round trip after a failover. But a paused primary
  can find both in its socket when it leads again, and would bind the old stream to its new term.
- **A `READONLY` read is forwarded instead of waiting** when the gateway's copy is behind what its clients have seen. Under steady writes that wait is about one round trip, which is what forwarding costs.
- **Commands that change a connection wait for the earlier replies.** All unanswered requests then share one user and one protocol, so a resend needs no history of that state. `MULTI`, queuing and
  `PING` do not wait, because they occur inside the pipelines of a shared connection.
- **The primary's side is a `Session` without a socket.** It gets the scheduler's prefetching, and every command that a script or a block may call. The cost is that commands such as
  `CLIENT SETNAME` would act on the wrong node.

## Connection commands in a transaction

The first version refused a block that had both data commands and connection commands, although a direct address and Valkey accept it.

| Option | Decision |
|---|---|
| Execute them on the primary, and return the session's changed state | Rejected without building it. Subscriptions, tracking and `CLIENT KILL` concern the gateway's node, and the state would have to enter the receipt. |
| Execute them on the gateway before forwarding | Rejected without building it. An `EXEC` that `WATCH` aborts would have had an effect. |
| Forward the rest, and execute them when the reply is released | Chosen. The primary and the receipts are unchanged, so a reply that is recovered from the log completes the block too. |

`HELLO` and `AUTH` execute on both nodes, because they change the encoding of the later replies and the user of later scripts.

## Reads that precede a logged write

A client pipelines `GET k` and `INCR k`. The increment commits and both replies are lost. Resending the read would show the increment, and failing it would be an error from one failure in another site,
which is common for a client that shares one connection.

| Option | Why not |
|---|---|
| Log the replies of reads | The game has five reads for each write, and their replies are larger than the records |
| Hold a write until the earlier reads are answered | A second round trip for most pipelined writes |
| Resend a read whose keys the later writes do not touch | Another client can see the write and then change the read's key, so the pipeline's order breaks |

So the gateway executes the read on its own copy, directly before the record. An ordinary replica read would fail here for the most common key, a session with a TTL, because it waits for a second
clock. This read needs no clock: the primary has executed it, and has logged the expiry of whatever it found expired.

The first version repeated every such read, and that gave wrong answers. In the pipeline `GET k`, `EVAL_RO` of `k`, `SET x`, the `GET` was repeated in the state before the `SET`, while the receipt carried
the script's original and older reply. The connection saw `k` move backwards. Checked histories of running clusters showed it in 3 of 128 fault tests. The simulator had missed it, because only one client wrote
each of its counters. A search for siblings found that a forked write has the same fault: it reads its keys at its begin record, but its receipt is in the commit record.
The primary now keeps every unacknowledged reply, and a receipt carries all of them up to the last that cannot be repeated, or all of them for a forked write. That costs one more copy of each reply, and no log space in the usual case.

## What the tests found

After a slot move, the source's primary redirected to the target's gateway, whose copy had not yet applied the ownership record and redirected back. With its member 30 ms behind,
a client got up to 611 redirections. Forwarding only the slots that the copy is importing would not suffice, because a whole move can be shorter than that lag. The gateway of a shard
that has yet to gain slots now leaves every slot to its primary, except the one that a new shard lists early. The loop remains for the first move, if that is shorter than the lag of the node's cluster map.
An empty move takes about 30 ms.

The simulator's existing checks were reused with gateway clients, and a client with exact counters was added.

- The first version had no receipts for forked writes. The counters passed 100 seeds, because their commands never fork. The checker of a slot's linearizability failed in 1 of 100.
- Three deliberate bugs were at first not found, which showed three holes in the simulation:

  | Bug | Why it was missed | Change |
  |---|---|---|
  | `bug_omit_unlogged_replies` | A reply nearly always arrived before its record did | The failing node's last replies are lost. Found in seed 0. |
  | `bug_skip_final_replies` | A simulated client was woken before any further message was handled | A tenth of the wakeups are late. Found in seed 30. |
  | `bug_ignore_log_gap` | In 300 seeds, the timeout always came before a snapshot was loaded | A scenario of its own. Found in seed 2. |

- A gateway that opened a stream to its own copy during a handover kept it forever, and refused every request until that copy led again. Reading the code and a fault test on real processes found
  this, and 1,500 seeds had not: the simulator required only that *some* client could write after the faults. It now requires an active stream of every gateway.
- Bugs that the random faults needed up to 173 seeds for now run in a scenario of handovers with lost replies, which finds each within seven seeds.
- The simulator cannot see the I/O layer, and the first runs on real processes crashed twice there: a channel that moved to a worker lacked its version state, and flow control paused the socket that a forwarded session does not have.
  The gateway resent that request to each successor, and so crashed all three copies. A request is now refused after three resends without progress. That bounds its wait,
  but does not protect the copies: a lower limit would turn a failover that is soon followed by a handover into errors, and stock clients retry a refusal anyway.
