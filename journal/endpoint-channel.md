# The endpoint's end: routing, resends and the choice of the relay

## Problem

A connection of an endpoint reaches every shard, and must hide each failure but that of its own node. At the peak, 12 workers have 64 to 512 shards and 10,000 connections,
so an ordinary request may cost nothing for each pair of connection and shard. [The design](../docs/contributors/endpoints.md#the-channel) has the result. Only the chosen options were built, unless a row says otherwise.

## Options

| Question | Option | Consequence | Chosen |
|---|---|---|---|
| How a reply finds its request | A ring of requests in each stream | One blocked pop keeps the ring from advancing, so it needs an overflow table | No |
| | The tag has the channel's index and the sequence number | No table. The end of a stream visits the channels that have requests. | Yes |
| The order of a slot that moves | Each request remembers its stream and attempt, and each send checks the earlier ones | A scan for each request during a resharding | No |
| | A move ends the streams of both shards (built first) | The rules about attempts hold by construction. But each move of a resharding starts the source's slow requests again, and aborts its watches. | No |
| | It ends the target's, and the source's only if that has a request of a moved slot | The same, for one scan at each move | Yes |
| Requests around a blocking command | Pipeline them, as a gateway does | Deadlines, `CLIENT UNBLOCK` and closing need state for each request | No |
| | It is alone on its connection | A pipeline of `BLPOP` takes a commit for each. `XREAD` without `BLOCK` is exempt. | Yes |
| A shard that has no stream | Send the connection's later requests to the other shards | Their replies would wait anyway, so it saves one round trip after a failover | No |
| | They wait in the input | Overload can refuse them there. The timeout counts from the previous reply. | Yes |
| A silent relay | End its stream, then look for another | A busy primary's worker looks silent, and every false suspicion is an outage | No |
| | Open another stream first | A false suspicion costs one resend, so the timeout can be 110 ms | Yes |
| The clock of the timeouts | The monotonic clock | A paused endpoint would fail all its requests before it reads their replies | No |
| | A time that advances by at most 60 ms for each update | A request reads no clock either | Yes |

## The standalone order

The first version let a request join only those of its own slot, or reads of its shard. A write then took a commit of about 3 ms, even in a cluster of one shard, which is where software with one Redis in mind runs today.

Requests of one shard now proceed together: one pipeline of 2,000 `SET`s on one shard reaches 68,000 per second. They all have `spans_slots`, so a receipt carries the earlier replies of every slot.
That flag had made the primary scan all kept replies for each write. A client's spanning requests now share one chain instead, and the endpoint never mixes the two kinds without an acknowledgement.

Two guesses were wrong.

- **Reads on different shards cannot proceed together.** If another client writes `b` and then `a`, the reads of `a` and `b` could show the new `a` and the old `b`.
- **A spanning receipt moves with every slot, but that is not enough.** If the read's slot moves before the write is logged, the new owner has neither, and executes a resend after the write.
  The write now waits for the acknowledgement. Spin finds the violation without that rule in 405,000 states, and none with it in 10.9 M. The product checks the rule at each attempt of a write, and not again when a slow one is logged.

## Planned changes lost messages

At first a move or a better relay ended the old stream at once. The receipts kept every write exactly-once, but the messages of a script travel only with its reply, and a reply above 1 MiB has no receipt.
Six moves of an unrelated slot lost messages (`test_moves_of_other_slots_lose_no_message_of_a_script`). The stream now drains first, which adds one commit to the wait.

## Clients that do not read

Credit is for each client and shard. Sixty clients that pipelined reads of 1 MB from 12 shards took the primaries to 813 MiB, with a `max_memory` of 512.

| Change | Peak of the primaries | Peak of the endpoint's node |
|---|---|---|
| None | 813 MiB | 576 MiB |
| A primary executes nothing for a gateway while the memory is short and three of its clients have replies that wait | 538 MiB | 552 to 618 MiB |
| The endpoint reserves the exact size of a reply in parts, and gives a pipeline's output the lowest priority | 541 MiB | 539 to 558 MiB |
| It also counts that output twice | 541 MiB | 539 to 554 MiB |

Stopping the whole gateway was too much: behind 150 such clients, another client's `SET` timed out. Each client now gets one large reply at a time while the streams are congested, and short memory stops only reads.
The smaller window alone would not do, because a thousand clients with one large reply each still exceed any limit.

Writes had passed that throttle, because their replies are usually small. 500 clients that sent `GETEX` for values of 1 MB took a primary to 567 MiB, with a limit of 256. Only its execution shows the size of a reply,
so a write with a large one is now undone, and waits like a read. The peak was then 273 and 277 MiB, and another client's `SET` took at most 0.12 s. The test is `test_large_replies_of_writes_stay_within_the_memory_limit`.

Another timeout had counted twice: `EVALSHA` took 3.5 s without a quorum, after looking for its script on its own shard and then on all. The first failure now ends the search, and fails the request.

## `XREAD` with `$`

A [gateway](unreported-xread.md) compares the last IDs on its copy. An endpoint has none. If a failure has delayed such a read by 50 ms, it looks at the IDs that the primary has resolved, and refuses the read unless each is `0-0`
or a generated one from before the request. A wrong clock only turns an error into a read that began late, or the reverse.

## Open: large commands during a resharding

A new stream has a higher path, whose fence cancels the running commands of the old one. A `ZUNIONSTORE` of 4 s got no reply within 15 s while a slot moved to and from its shard twice a second; on a direct address it took 5.4 s.
Only a source without requests of the moved slots now keeps its stream. A full fix needs a fence for each slot, or a move that waits for such a command.

## Result

One client increments a key without a token. Each site has three data nodes, the sites are 1 ms apart, and other builds were running. The figures are the longest waits of two runs, in which no request failed.

| The node that fails | Crash | Pause | `SIGTERM` |
|---|---|---|---|
| The relay | 22 ms | 136 ms | 34 ms |
| The primary, in another site | 20 ms | 134 ms | 17 ms |
| Both in one | 31 ms | 152 ms | 25 ms |

The return to the repaired relay took up to 44 ms, and a resharding from three to five shards 31 ms. Handovers took 10 to 31 ms, and once 85 ms.

| Cost | Value |
|---|---|
| Instructions to submit a `SET`, with the encoding for the link | 480 |
| Instructions to complete it, in a pipeline of 16 over two shards | 430 |
| Reads by a client for a pipeline of 16 over 12 shards, with three writes | 1.08 |
| CPU of a node with 8,000 blocked clients, against none | 3.0% against 2.5% |

Cache misses cost more than the instructions. In a profile, the lookup in a table of 16,384 slots was 62% of the submission, so `SlotTable` has a summary of 2 KiB.
The first access to a request's entry is 69% of its completion. Prefetching it would need the link to look ahead in its frame, which was not tried.
