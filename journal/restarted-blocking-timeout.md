# Bug: a change of primary restarted the timeout of a blocking pop (partly open)

**Found by** an independent model tester of clients and connectors.

**Symptom.** GLIDE looped on `BLPOP jobs 3` through a site address, and the primary in another site was killed or handed over after 2 s. An element that was pushed at 4.2 s was neither delivered nor in the list, in 6 of 6 runs.
ioredis with `blockingTimeout` lost it in 3 of 3 runs, without an error.

**Cause.** The gateway sent the client's bytes on each new stream, so the pop waited for its whole timeout again. GLIDE ends the call 0.5 s after the timeout, and ioredis after 0.1 s. Both keep the connection and discard the late reply.

**Fix.** When a stream starts, the gateway subtracts the elapsed time from the timeout argument of each connection's oldest blocking command, whether or not it was sent before.
That needs no new message, so it works with a primary of 0.3.0. It happens after the fence, when a pop that has executed has already been answered from its receipt.

**Tests.** `test_resent_blocking_commands_keep_their_deadlines` in `tests/fault/test_forwarding.py`, and `tests/unit/server/blocking_timeout_test.cc`.

**Cost.** `MONITOR` and `SLOWLOG` on the primary show the reduced timeout. After a change of stream, the timeout of a command includes the time that it has waited behind nonblocking requests of its pipeline.

## What remains

The server does not know whether a client has a deadline of its own. The alternatives below were rejected by reasoning, and not built.

| Case | Rejected alternative | Expected failure |
|---|---|---|
| A blocked pop gets `MOVED`, and the client resends it with its whole timeout under its first deadline. The tester saw that in a handover on a direct address, and in a resharding on a site address. | A null reply instead of `MOVED` would claim that the timeout has passed, also for a timeout of 0. Valkey redirects blocked clients too. | `clients/redirected_blocking_pop_loses_element` |
| An outage lasts beyond the client's deadline. The primary has popped an element whose reply is late, or the overdue pop is sent with 1 ms and finds one. The tester lost 24 elements in 15 faults with `BLPOP key 0.3`, before the fix. | Nothing can help a pop that has executed. For one that has not, a null reply from the gateway would be [wrong](blocked-timeout-on-deposed-primary.md) if the key has an element. `CLUSTERDOWN` would make another site's failure an error for every client with a short timeout, and cluster clients resend after it with the whole timeout. | `clients/late_blocking_pop_loses_element` |

`BLMOVE` and `XREADGROUP` without `NOACK` keep the element on the server in both cases.
