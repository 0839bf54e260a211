# Moving an endpoint's connections between workers

This supersedes the lending of an endpoint's sockets in [endpoint-speed.md](endpoint-speed.md).

## Problem

A pipelined connection's reply waits for all 12 workers, so the slowest one decides. At the peak, a worker's primaries executed 122,000 to 181,000 requests/s, and replay took 8 to 20% of it.
Only the endpoint's work can move at once. Lending moved just its system calls, and a trace showed that **every worker had lent 7 to 36 of its 43 sockets**, to workers that had lent their own.
Half of all requests thus made two more handoffs, and nobody was relieved.

## Options

The figures are single runs of 5 to 6 s on 32-vCPU guests: write p50 and p99 in ms, and the mean iteration of the fastest and the slowest worker in µs, weighted by time. Only those of one series are comparable.

| Series | Variant | Write | Iterations |
|---|---|---|---|
| 1, no steal | Lending | 6.29, 56; 6.36, 19.4 | 378-1,307; 351-815 |
| | Neither | 5.70, 22 | 249-848 |
| | Lending; neither, with [batches](peer-batches.md) | 5.77, 10.1; 5.90, 9.4 | 120-576; 160-551 |
| | Lending; neither, unpipelined at 250,000/s | 3.11, 4.72; 3.11, 4.33 | 130-180; 71-235 |
| 2, 1.4 cores of steal | Neither | 218, 533 | 1,269-2,227 |
| 2, 0.8 cores | **Moving connections** | 12.9, 147 | 860-1,629 |
| 2, 0.1 cores | The same with batches | 5.64, 10.2 | 188-313 |

The steal changed within series 2, so it shows the evener iterations, and not the gain in latency. Workers kept 15 to 94 connections.
A slower average with a ratio of 0.9 left the iterations at 560 to 1,272 µs, because it reacted too late.

Placing shards by load was not built. It needs a handover or a rebuild, and cannot follow a snapshot or the steal on one core.

## Design

`ConnectionMover` destroys an idle connection and builds it again on the other worker, from its socket, user, protocol, names and the slots that `WAIT` covers. Any other state keeps it where it is.
A periodic scan finds the candidates, so a request pays nothing. An endpoint's sockets are no longer lent.

At first only idle connections moved. **None is idle while a worker is behind**, so backlogs of 0.1 to 0.2 s lasted for seconds. Above a delay of 1 ms, and twice that of the fastest,
a worker now pauses the input of some connections until they have their replies. That was not measured alone. The one run of 60 s with it had no second above 16 ms, where runs before it had several above 100 ms, on other hosts and without a profile-guided build.

| Hazard | Rule |
|---|---|
| `CLIENT KILL` or a change of users passes the target before the move, and the source after it | No move starts while a task for all workers is under way. |
| A write that has timed out executes after the client's next one, which has another origin | A connection with a failed write stays. |
| A redirected invalidation reaches the former worker | The task follows the connection. |
| New connections all go to the worker that has just been relieved | A connection counts for the worker that accepted it. |

A worker with fewer than 4,000 requests/s from endpoints moves nothing.
`tests/integration/test_connection_moves.py` moves every connection at every tick, with and without TLS: during partial requests, large replies, `WATCH` across shards, subscriptions, redirected invalidations, blocking pops, `CLIENT KILL` and `CLIENT LIST`.
It found no bug, and three runs under TSan reported no race.
