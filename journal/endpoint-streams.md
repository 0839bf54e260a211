# Endpoint streams, relays and the shared session

## The problem

An endpoint's worker sends the requests of all its connections to every shard. With a session for each connection and shard, as on site addresses, 10,000 connections and 64 shards
would need 640,000 sessions, each touched once in seconds. The prototype of [shared-endpoints.md](shared-endpoints.md) also showed that work for each shard decides the tail.

At the peak, a worker executes about 150,000 requests/s. With 64 shards they come from 64 streams (12 endpoint workers, and 5.3 primaries on the worker).
An iteration of 400 µs therefore has **about one request for each stream**, so anything that is done for each stream and iteration is done for each request.

## The design

[The manual](../docs/contributors/endpoints.md) has the protocol. The rejected options were not built, so their costs are estimates from the code.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is an item? | One request, appended directly to the link's frame | A batch for each stream and iteration, which was the first plan. It needs a buffer, a list entry and a copy for each stream, to batch about one request. |
| What has a session? | Each gateway of a primary: 16 for each worker | Each endpoint stream: four times the turns, clock reads and waiters. Each shard: a remote gateway's replies leave at the offer and the local one's at the commit, so in one gate the first would wait for the second. |
| What happens to a request that waits? | The shared session undoes the attempt, and the client's own session repeats it | The shared session becomes that client's, and a pooled one continues. Its gate then still holds other clients' writes, which their next reads would miss, and whose replies the new session could overtake. |
| How do a client's two sessions keep its order? | The own session starts when its last reply has left the shared one | Replies in any order. `SET a` and then `GET b` of one slot could be answered in reverse, and a failover could then resend the write behind the read. |
| How does an event such as a close keep its position? | It has a placeholder in the shared session's input | Applying it on arrival needs a search of the queue, and can leave a gap in a client's requests. |
| Which replies need credit? | Those above 2 KiB | All: a map entry and an item for each request |
| Where does a relay hold replies? | In one queue for the gateway | For each relay: their LSNs come from one gate, and ascend together. |
| What does a primary do when a reply times out? | It ends the stream | `UNCERTAIN` or `CLUSTERDOWN`: the outcome table can still tell the real outcome to a resend. |

The price of the shared gate is that a read can wait for another client's earlier write: for one sync if the gateway is remote, and for the commit if it is local.
So a read that is its connection's only request executes in a second shared session. Pipelined reads do not, for these reasons:

- Letting a later request overtake such a read is wrong if that request has no record: after a failover, the read would execute behind it.
- Making it wait for the read adds a confirmation to the write of every `GET` and `SET` pipeline.
- Finding the session that has a client's replies needs a search for each request, and a choice for each busy period would put most writes in the second session.

A slow request repeats its attempt on the worker once, which `max_inline_work` bounds.

## What went wrong

These were found by reading, before the first run.

- **A session that is destroyed during a forked write leaves a record without a receipt.** A router would resend that request. A closed client therefore keeps its session until the write ends,
  and a path's sessions and its write permit are destroyed in one step.
- **The end of one stream can now end others of the same link,** because a gateway closes its relays. `Link::close_streams()` iterated over a copy of the receivers, and would have called a destroyed one.
- **A path can end inside the outcome table's own check,** before the session knows that the cause is a moved slot. The stream then ended without naming the new owner. It now ends as deferred work.

These were found later.

- **Requests behind a slow one timed out,** because only own sessions reported progress. A waiting shared session now reports it for whole streams.
- **A block's `AUTH` or `HELLO` stayed in a pooled session,** so the next client there had that user and protocol. The session skipped a context that it had applied last,
  and I had overlooked that a primary executes these two commands of a block. An independent model tester found it. A session now forgets its context after each command with a session handler, which costs a block one lookup of its user.
  `test_user_and_protocol_from_a_block_apply_to_no_other_connection` is the test.
- **The acknowledgement of a failure could name a context that the endpoint had released meanwhile,** which counted as a violation of the protocol and closed the link.
- **The queue between two workers always reported room.** Credit bounds endpoint streams, but not the feeds that later used the same link. It now reports its size like a socket.

## Tests

`tests/unit/server/endpoint_stream_test.cc` runs each case with a remote and with a local gateway.
