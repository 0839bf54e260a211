# Bug: a waiting request executed after its client had given up

**Found by** model testers of the router and of the endpoints.

**Symptom.** go-redis closed its connection after 3 s of a `CLIENT PAUSE`, and sent its `INCR` again. Both copies executed.
On an endpoint, a blocked pop took an element for a client that had closed during another client's slow script.

**Cause.** The end of the input counted as a half-close, after which all requests execute. On the primary, a client's close was an event in the shared session's input, so it waited behind any request that the script had stalled.

**Fix.** A client counts as gone if its input ends at least 100 ms after its last byte. If its oldest request is then *parked*, the connection closes, and that request and the later ones are dropped.
A request is parked while it waits for a pause, has waited for its shard for 100 ms, or is queued in a shared session behind a slow request. The existing items for the end of the input carry the flag in a value that release 0.5.0 ignores.

A stalled shared session applies `kEndOfInput` and `kClose` on arrival. It also marks the client's queued requests, so that a pop among them takes nothing.

| Option | Verdict |
|---|---|
| Drop at every end of the input, as Valkey does | A pipeline from `nc -N` would be lost whenever another client's script runs. |
| Treat every late end as a disconnection | It would discard the replies of requests that are running or committing. |

**Cost.** One reading of the clock for each received input. A client that half-closes late, while its request is parked, gets no reply to that request or to later ones, which another shard may have executed.

**A regression.** A model tester found that a stopping router ended its clients' input after 2 s, so the endpoint dropped the parked requests of clients that were still connected.
The router now sends empty input before an end that it has caused itself. A new frame would have closed the link to an endpoint of 0.5.0. The test is `router/stopping_router_drops_waiting_pipeline`.
A router of 0.5.0 that stops during a pause still gets `UNCERTAIN` for such requests.

**What remains.** The check happens once, at the end of the input. It does not cover a transaction across shards that waits for its locks, or a request that a router resends after its client has closed.

**Tests.** `router/paused_write_of_go_redis_applies_twice`, `clients/parked_write_of_closed_client_executes` on six addresses, `endpoint/closed_client_pops_after_slow_script`,
`PausedWriteIsDroppedOnlyAfterALateEndOfInput` and `ClosingPassesTheRequestsBehindASlowOne`.
