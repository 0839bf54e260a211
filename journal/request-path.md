# The connection, the channel and the executor

This supersedes the class structure in [executor.md](executor.md), and the local link in [forwarding.md](forwarding.md).

## The problem

`Session` was one object with six levels of inheritance and 71 fields. It served as a direct client, as a gateway's client and as a forwarded client,
and 68 lines outside `forwarding/` tested which. An endpoint for all shards needs a connection that can have many executors, which inheritance cannot give.

- **Outcomes were text.** 21 places parsed a reply again. A script that returned `READONLY inventory is locked` counted as a refused write, and the `PUBLISH` behind it was refused.
  So did a redirected block that only read, because every `EXEC` counted as a write.
- **A client of the primary's own site paid twice.** Its request was framed, copied, parsed and dispatched again on the same thread.
- **The simulator ran a test subclass** in place of the session, and no scheduler.

## The design

[The architecture](../docs/contributors/architecture.md#sessions-channels-and-executors) has the classes. These were the choices.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What do handlers take? | A `Session`, which has what both kinds of client share. A handler that takes a `ClientConnection` must be `kNoScript`, or its row does not compile. | Only a connection: `WAIT`, `AUTH`, `INFO` and `PUBLISH` also run on the primary, in blocks and scripts. |
| Where do a direct client's replies wait? | In the session's gate, into which the handlers write | In the executor's own gate, then in `PendingRequests`: one more copy and queue for every request, and no gain with one shard |
| How does a site client reach its own copy? | By a function call on an ordinary stream, with its fence and receipts | Like a direct client, resending what the gate refuses. That saves the receipt and one copy, but is a second way to recover replies, watches, blocked pops and tracking after a failover. A router needs the receipt anyway. |
| One queue or two? | The connection's `PendingRequests` has the order. Each `GatewayClient` has its own requests. | One queue: the link numbers requests without gaps for each stream, so a connection with many shards needs a queue for each. |
| How does an outcome cross the link? | An item before the reply, only after a failure and only if the gateway has asked for it | A field in every reply costs every request, and needs a second encoding beside release 0.4. |
| How does the connection do I/O? | Through a `ClientTransport` that it owns | A subclass with the socket saves an allocation, but starts the chain again. |

The seven closing flags became two ordered enums. Three of them had implied each other.

None of the rejected options was built, so their costs are estimates from the code.

### What a connection with many shards adds

- `dispatch_request()` picks a `GatewayClient` by slot, and each entry of `PendingRequests` names its channel. A channel whose reply is not the oldest keeps it, as it keeps one that is not yet durable. Its credit bounds that.
- The connection's own `ShardExecutor` then only runs the handlers of connection commands. It already works on a port without a copy.
- `GatewayClient` still reads receipts from its port's copy, and takes the watches and the route from its connection's port.

## Measurements

`bench/request_cost.py` gives the user CPU time of one pipelined request. These are the medians of four alternating runs, at a load average of 120 on 32 cores.
Runs of one build differed by up to 25%.

| Address | `SET`, 0.4.0 | `SET` | `GET`, 0.4.0 | `GET` |
|---|---|---|---|---|
| Direct | 625 ns | 502 ns | 251 ns | 234 ns |
| Site of the primary | 1,053 ns | 833 ns | 520 ns | 416 ns |
| Another site, without the replay | 1,077 ns | 934 ns | 563 ns | 553 ns |

**An idle machine did not confirm that gain.** These are three alternating runs each on a 32-vCPU EPYC guest without steal, at 90192ce0:

| Address | `SET`, 0.4.0 | `SET` | `GET`, 0.4.0 | `GET` |
|---|---|---|---|---|
| Direct | 562, 552, 600 ns | 545, 590, 650 ns | 252, 262, 260 ns | 270, 288, 280 ns |
| Site of the primary | 912, 858, 1,070 ns | 915, 828, 825 ns | 478, 483, 495 ns | 545, 478, 440 ns |
| Another site, without the replay | 875, 890, 927 ns | 870, 1,007, 895 ns | 552, 512, 515 ns | 508, 490, 473 ns |

The mean of the site rows went from 704 to 701 ns in the median, so **the target of 20% less is missed**. A direct `GET` takes about 20 ns more in every run. The figures from the busy machine were noise.

A request from another site is still parsed on two nodes. There the gateway only stopped hashing the key and reading the clock, which takes about 40 ns.
In a profile of the primary's site, the bookkeeping of a `GET` for a resend takes about 130 ns, and its copies up to 40 ns.

## What went wrong

- **A regression script relied on the bug.** It simulated a refusal on the primary with `redis.error_reply('OOM simulated')`. It now writes a value above `max_memory`.
- **A function call can reach a session whose requests are parsed.** The scheduler parses several sessions before it executes any, and the arguments point into their input.
  A local gateway that appended to that input during its own turn would have left them dangling, so `ForwardedClient` keeps such bytes until its wakeup. This was found by reading.
- **A function call comes earlier than a frame.** The gateway saw the first part of a 190 MiB reply before the primary's side had reserved it, found room for a third copy, and then lost the connection.
  `test_large_reply_stays_within_the_memory_limit` failed. The reservation now comes first.
- **A shed `EXEC` skips the dispatch.** The primary learned only there whether a block writes, so a script behind a shed block committed without its message.
  An independent model tester found it; `clients/shed_block_lets_script_lose_message` is its test. Each queued command now sets the flag.
- **Both ends must agree on what has failed.** A gateway of release 0.4 still read the text, and dropped the message of a script that the new primary had applied.
  The same tester found it; see `clients/previous_gateway_drops_message_behind_script_error`. The primary now guesses as such a gateway does.
- **A slow block got two replies.** If its script had caught `OOM` before it exceeded the worker's limit, the worker refused it and also ran it again on another thread.
  `store/caught_oom_commits_other_writes` failed. Only the last attempt now checks the limits.
- **An `optional<Slot>` that is copied right after it is set stalls** on its two narrow stores. That was 60% of the samples in `GatewayClient::submit_request()`.
- **A function call has no backpressure.** A reply of 500 MB would have been copied in one step. Large items on a local stream therefore still take the link's room until its next flush.

## Tests

`tests/unit/server/client_connection_test.cc` runs each case on a direct address, over a link and on a local stream. `clients/script_error_text_refuses_pipelined_publish`
and `clients/redirected_read_block_refuses_publisher` show the two bugs with processes. Every simulator test with clients now runs the real connection and scheduler.

## Review

An independent model reviewer followed a write through the code with the two pages, and found each step in one class after correcting two names. A connection is not yet free of a shard:
its base `Session` holds one port and one executor, the watches are in that executor, and `dispatch_request()` tests for its one `GatewayClient` instead of calling through `ShardChannel`.
*Fence* still has three meanings (a gateway's record, a tool's token and a migration's), and *stream* at least four. Two types in `src` are called `Request`.

## What remains

- Three functions still read an error's code; see [typed-outcomes.md](typed-outcomes.md).
- `GatewayClient` still has resends, credit and blocking in one class, and edits a resent timeout in the request's bytes.
- A fork and the offload thread still have an environment each. They share the check of the limits and the `Failure`.
- `read_committed_version`, `spread_connections`, `feed_interval` and `min_append_interval` stay settings. They are documented, so a constant would either reject a configuration file or silently ignore it.
