# Bug: a change of primary restarted the timeout of a blocking pop (partly open)

**Found by** an independent model tester of clients and connectors.

**Symptom.** GLIDE looped on `BLPOP jobs 3` through a site address, and the primary in another site was killed or handed over after 2 s. An element that was pushed at 4.2 s was neither delivered nor in the list, in 6 of 6 runs.
ioredis with `blockingTimeout` lost it in 3 of 3 runs, without an error.

**Cause.** The gateway sent the client's bytes on each new stream, so the pop waited for its whole timeout again. GLIDE ends the call 0.5 s after the timeout, and ioredis after 0.1 s. Both keep the connection and discard the late reply.

**Fix.** When a stream starts, the gateway subtracts the elapsed time from the timeout argument of each connection's oldest blocking command, whether or not it was sent before.
That needs no new message, so it works with a primary of 0.3.0. It happens after the fence, when a pop that has executed has already been answered from its receipt.

**Tests.** `test_resent_blocking_commands_keep_their_deadlines` in `tests/fault/test_forwarding.py`, and `tests/unit/server/blocking_timeout_test.cc`.

**Cost.** `MONITOR` and `SLOWLOG` on the primary show the reduced timeout. After a change of stream, the timeout of a command includes the time that it has waited behind nonblocking requests of its pipeline.

## A redirected pop

A blocked pop got `MOVED`, and GLIDE resent it with its whole timeout under its first deadline. A null reply instead would claim that the timeout has passed, so this was first left open.
But all stock clients pass `UNBLOCKED` to the application without a resend. A pop with a timeout that leaves its element only in its reply now gets that error in place of `MOVED` or `CLUSTERDOWN`, once it has waited for 250 ms.
The next pop is redirected at once, so the client still learns the topology.

The delay keeps planned moves free of errors for consumers that poll: `topology/copy_move_closes_blocked_client` uses `BLPOP key 0.2`. It is half of the 0.5 s that GLIDE allows.
ioredis's optional `blockingTimeout` allows 0.1 s, and so keeps a window of up to 0.15 s.

**Tests.** `clients/redirected_blocking_pop_loses_element` and `clients/resharding_restarts_timeout_of_pop`. **Cost.** One error for each waiting pop in a slot move, in a move of its gateway, and in a handover on a direct address.

## A pop that is overdue after a failover

A gateway sent such a pop with 1 ms, and it could take an element after the client's deadline. A null reply from the gateway would be [wrong](blocked-timeout-on-deposed-primary.md) if the key has an element.
So the gateway can send `EXISTS` in its place, and answers null if no key exists and `UNBLOCKED` otherwise.

As the default, this failed all 4 tests of `test_site_sessions.py` about a failed route, whose pipelines have `BLPOP queue 0.005` and must get no error. It breaks the guarantee that one failure in another site causes no error,
for every client with a timeout below the failover's duration, including those that would have used the element. It also only narrows the loss, because the same outage can delay the reply of a pop that has executed.
It is therefore the user flag `nolatepops`. `clients/overdue_blocking_pop_takes_element` tests it.

## What remains

RESP has no acknowledgement of a reply, so nothing can help a pop that has executed: `clients/late_blocking_pop_loses_element` is an expected failure. The tester lost 24 elements in 15 faults with `BLPOP key 0.3`, before any of these fixes.
`BLMOVE` and `XREADGROUP` without `NOACK` keep the element on the server.

## Review

An independent model reviewer agrees that an executed pop cannot be helped, and that the probe cannot be the default for all clients. The entry overlooks a narrower default, which was [built later](drained-endpoint-redirects-pop.md):
GLIDE names itself, and has already failed a call that is overdue by 0.5 s. A probe for only those pops would cause no error that the application sees. It would be one more adaptation to a library, and would not help ioredis.

The 250 ms count from each arrival. Several shorter waits, or immediate refusals with the client's backoff between them, can still add up to more than GLIDE allows.
And a consumer with a long timeout now sees an error in a planned restart, which its client used to hide.
