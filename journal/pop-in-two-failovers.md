# A pop lost its element in two successive failovers

**Found by** an independent model tester.

**Symptom.** A pop through an endpoint executed, its primary was killed, and the successor stopped before it had sent the stored reply. The client got `UNCERTAIN` long before `server.write_timeout`, and the element was gone, although the log had the reply.
With an element of 36 MB, whose size only widens the window, that happened in 4 of 8 attempts, and in none of 8 with one failure.

**Cause.** An endpoint deliberately failed a request that had been on two stopped nodes. It [may have crashed both](resent-crash.md), and must not crash the last copy.

| Option | Outcome |
|---|---|
| Remove the limit | One request could stop every copy of a shard. |
| Replace the request by an empty one, as for a blocking pop whose client is leaving | Works only for a connection's single request. Without a receipt, the endpoint would also have to turn the reply into an error after later writes have run. |
| Send it with a flag, with which the primary looks for its receipt and otherwise answers `UNCERTAIN` | Chosen. It covers pipelines, blocks, and the commit of a request across shards, whose other parts change nothing until then. |

**Tests.** `clients/pop_in_two_failovers_loses_element` lost the element in 6 of 6 runs before, and in none of 8 afterwards. `test_request_that_crashes_each_primary_leaves_one_copy` is unchanged.
The unit test of the old rule now expects the flag after two stopped nodes, and the failure after three. Requests across shards have no test of their own for this.

A later change sends `PING` with that flag in place of the request. It can crash nothing, so the endpoint now seeks the receipt on any number of nodes until the timeout. The unit test expects that after three stopped nodes too.

## What remains

A pop that does not block still ends as `UNCERTAIN` after `server.write_timeout`, because it is [promised a reply by then](blocking-pop-times-out.md#what-remains).

By the code, a site address needs no such flag. Its gateway reads the receipts from its own copy's log, and gives a request up only after the next fence has shown that it has none. No test has tried that with two crashes.
