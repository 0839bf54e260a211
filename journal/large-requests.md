# Requests of many megabytes

This continues [slow-replay.md](slow-replay.md), and supersedes the last paragraph of [request-states.md](request-states.md).

## Problem

An `MSET` of a million pairs executed on the offload thread, but its worker still parsed it at each submission, computed its slots, copied its arguments,
copied its record for each of three sockets and freed a million undo records. No step dominated, so each had to go.

The search for siblings found a worse one. Handlers report the work of elements, not of bytes, so a `SET` of 60 MB ran on the worker and reserved
nothing. A value of 45 MiB took a node with a limit of 192 MiB to 223 MiB. The generated tests use large values, but only small arguments.

## Changes

| Step | Now |
|---|---|
| Parsing and slots | The worker only validates the parts as they arrive. Above 1 MiB, another thread splits the request once, and an empty request keeps its position in the input. |
| Copy of the arguments | A fork, the offload thread and a `MULTI` queue share the parsed request. |
| Large values | Above 4 MiB they go to the offload thread, and reserve the copies that the log will make. |
| Sockets | The members' connections share one copy of an entry above 2 MiB, and send or encrypt 1 MiB of it in each iteration. |
| Commit, and undo on a deposed primary | Above 32,768 undo records, the offload thread does it. The shard already defers its events in that state, and the simulator draws a small threshold. |

A lower limit on the number of arguments was rejected, because Redis accepts such requests.

## A wrong first version

The first version let a large value skip its attempt on the worker and start a fork. That attempt is also where a live migration refuses writes, so a `SET` of 5 MiB
was accepted during one. As a record group, it also waited for the shard's other large write. An independent test found both within minutes. The attempt now
runs with no work left, which ends it after its checks.

## Results

`bench/worker_stalls.py` reports the slowest `PING` on each copy's worker, in milliseconds. These are single runs on an idle 32-core machine.

| Request | Primary before | Primary | Replicas before | Replicas |
|---|---|---|---|---|
| `MSET` of a million new keys | 78 | 41 | 26 | 32 |
| The same again | 100 | 21 | 30 | 29 |
| `MSET` of new keys through a gateway | 99 | 44 | 55 | 31 |
| `SET` of 60 MB | 280 | 94 | 57 | 66 |

By the code, what remains is whole copies into new pages: the growth of an input buffer, the log's entry buffer, the sockets' copy and the gateway's.
Removing them needs an entry that is a list of shared parts, which every small append would pay for. A restricted user's key patterns are also still checked on the worker.

## A timeout for every large command

A fork had no timeout, on the reasoning that one would make a large enough command impossible. A runtime setting, `large-command-timeout`, answers that: it is
five minutes, and an operator can raise it. Its test found that the offload thread checked its time and its cancellation only between the steps that a handler reports, so
one union ran for 22 s with a timeout of 100 ms. Each poll of the `WorkMonitor` now checks both.

A `MULTI` block without data commands had no limit either: 20,000 calls of `COMMAND` stalled a worker for 6.7 s. Such commands can neither leave the worker nor
be undone, so those after 4 MiB of replies or 100 ms get an error.

## Requests that arrive whole

**Symptom.** Three concurrent `SET` requests of 70 MB through endpoints or site addresses took the primary's node to 309-320 MiB with a limit of 256 MiB, and three of 30 MB to 334 MiB. Direct clients took it to 180 MiB.

| Cause | Fix |
|---|---|
| The parser deferred only a request that arrived in parts. A primary assembles that of an endpoint first, so it ran on the worker and reserved none of its copies. So did one that had waited whole in any input. | The parser defers every request above 1 MiB. |
| An endpoint gave up half of its input's reservation before it copied the request into its channel. | The `LargeRequest` keeps it, and passes it to the connection's account. |

With both, the same runs peak at 237 MiB. Their separate gains were not measured. A value of 60 MB now gets `OOM` on such a node, as it does from a direct client.
A `RELEASE` still decides by itself whether it leaves the worker, because the budget of the offload thread could refuse it. `SlowReleaseIgnoresLimitsToo` found that.

**The refusal.** A connection with unanswered requests, and any session of a router, closed without `OOM`. The error now follows the earlier replies, and a router gets it as the reply of the request's stamp.
The primary also counted an assembled request twice, and disconnected its client after it had admitted it.

A connection still closes without the error if it cannot be the next reply soon, as behind a blocking command, or if another endpoint may have executed a router's resend.
So does one whose forwarded bytes exceed the memory of a site address's primary, which would have to skip the rest of a request that it has not parsed.

**Tests.** `tests/integration/test_large_forwarded_requests.py`, and `RequestParser.DefersALargeRequestThatArrivesWhole`.
