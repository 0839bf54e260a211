# Resending exactly once without a copy of the shard

## Problem

A gateway learns which requests were applied by reading its shard's log. One address for all shards, and a router on the client's machine, need the same from a node that reads no log.
The shard must therefore remember outcomes, as in RIFL and in Raft's client sessions. The protocol was modelled before any code: [spec/outcomes.md](../spec/outcomes.md). [The formats](../docs/contributors/formats/outcomes.md) have the records and limits.

The hard case is an endpoint that the router has left, but that is only paused. It still has the old requests, and may send them at any later time, to any shard, with any map.

## Options of the protocol

The costs are computed for 5,000 routers and 512 shards. Only the chosen options were built.

| Question | Option | Cost | Chosen |
|---|---|---|---|
| How a shard learns of a router | The endpoint opens the shard for the router, and then asks the router whether it is still current | A commit and a round trip to the router before the first request, and 2.6 M openings if they are made in advance. It is also not enough: the old endpoint may have opened a slot's later owner long before. | No |
| | A change of endpoint fences every shard that the old one has used | A resend waits for all those shards, so one failed shard delays the requests for all others | No |
| | Each request names its path, and the first one raises the fence in its own record | No further round trip. But a resend must search uncommitted receipts, the table needs an undo log, and every reply and refusal depends on the fence. | At first, in the model |
| | A path's first request logs the fence and waits for its commit | One more commit for each new stream. The table holds only committed state, and the end of a term just clears a queue. | Yes |
| A moved slot | Resolve each request on the source first | A new endpoint must know every former owner, and a removed shard must stay until all routers have asked | No |
| | The last transfer has the slot's receipts and all fences | About 40 B for each origin, or 200 kB for each move | Yes |
| Deleting the entry of a router that is gone | A lease for each router in the system log | Safety depends on that lease, and on the system log's availability | No |
| | One horizon for each shard, compared with the router's own stamps | One number. Only comparisons of stamps matter, so a wrong clock causes refusals and never a second application. | Yes |
| An acknowledgement | One end stamp for each stream | Wrong: a receipt moves with its slot to a shard whose stream knows nothing of the request | No |
| | One end stamp for the origin | A pop that blocks for an hour keeps all later receipts | As the short form, which rides on receipts |
| | An end stamp and the pending stamps below it | 8 B for each blocked client. The primary logs only those that have a receipt. | As the long form |
| | Also ranges of pending stamps | Four stalled pipelines of a router exceeded the list's limit of 65,536 stamps, and nothing later was acknowledged | For routers |
| The table's storage | Hidden keys of the database | Undo, snapshots and moves come for free, but each write inserts and later deletes a second key on every copy | No |
| | One queue of bytes for each origin, sorted only when a resend arrives | Its own section in snapshots, and its own record in moves | Yes |

The horizon follows the idea of at-most-once messages with synchronized clocks. A router whose stamps are below a horizon learns it from the refusal, and continues above it.
A first draft had only the horizon, for known origins too. A pop that blocks for an hour would then get `UNCERTAIN` in a failover, so each entry has its own floor, and an origin with a stream keeps its entry.
With one floor for each entry, any move from a shard with a higher horizon did the same. The floors are therefore kept by ranges of slots, and a move replaces only those of its own.

## Rules that were not in the first sketch

The removal of each is now a deliberate bug that Spin finds.

- **A request that times out must not execute after its acknowledgement.** That deletes the receipt on one shard, while a resend is still on its way to another. If the slot then moves there, it executes again.
  A router starts a new generation. For an endpoint, the same would end its streams to all healthy shards and abort their watches, so it names the *abandoned path*, which stops only resends.
- **An acknowledgement counts only behind its path's fence,** or the former endpoint resends a request whose receipt is gone.
- **A resend must be below the entry's highest stamp.** The first model gave each path the stamp of its opening. That fails once each stream has its own attempt, because an older stream to another shard still takes new requests.
  A fence now covers one second after its request, and a later resend logs another.
- **A slot's requests never go to a lower attempt,** so both streams are replaced when its owner changes.
- **A write waits behind a reply that only the endpoint has,** such as a refusal, or a read of another slot on a connection with total order. If the endpoint fails, the resend would execute after that write.

Fourteen searches of up to 8.1 M states have no violation, and each deliberate bug is found within 70,000 states.

## Cost

These are callgrind's counts for 10,000 pairs of a read with a reply of 200 B and a write with `+OK`, on the scripted shard of the unit tests, with an acknowledgement after every 40 pairs.

| Step | Instructions | If the receipt carries the read |
|---|---|---|
| The primary checks a request | 38 | 38, and 263 for the write |
| It keeps the read's reply | 188 | 188 |
| It writes the receipt | 391 | 805 |
| A copy stores the receipt, and later deletes it | 314 | 525 |
| Bytes that the receipt adds to the record | 16 | 225 |

A write thus costs its primary about 740 instructions and a replica about 300, which is above the goal of tens of nanoseconds. Cache misses are not in these counts.
A receipt names its origin by an index that the fence assigns, and its stamp by the distance to the previous one. The ID and the whole stamp would add 13 B, and a hash lookup on every copy.
Encoding a small receipt on the stack saved 50 of the 391 instructions, and was not kept.

A pipelined `HGETALL` before an `HSET` logs the whole hash, so above 64 KiB the write waits for the acknowledgement instead. That limit was chosen, and not measured.

## Large replies

A receipt omits a reply above 1 MiB, which at first made every resend of such a write `UNCERTAIN`. Streams also end without any failure: with moves of an unrelated slot, 11 of 474 pops of 1.2 MB lost their element.
A higher limit would only move the problem, and log each such element twice. The primary now keeps the omitted reply in memory until it is acknowledged, up to 64 MiB for each shard, and the same test loses none of 820.
The cost is one copy of the reply. A change of the slot's primary still lost it.

That verdict was wrong for ordinary use: `LPOP key 1000` with jobs of 2 KB exceeds 1 MiB. A receipt now has such a reply too, which logs it once more. Large replies have a limit of their own, 32 MiB for each shard,
because four of them would otherwise fill their origin's 16 MiB and leave every small pop without a receipt. They also need free memory on every copy, so a full node still pops. The tests are `LargeRepliesOutlastTheTermAndDisplaceNoOrdinaryOne` and `test_large_pops_keep_their_elements_when_the_primary_crashes`.

| No limit at all would need | Why it was not built |
|---|---|
| Refusing a pop whose reply cannot be stored | Pops are how an operator frees a full node or disk. |
| Letting it wait for room | That helps only with many large replies at once, and not with one above the limit or a full disk. |
| Replicas that derive the reply before they apply the record | `SPOP` and scripts cannot be repeated. |
| Sending the reply to the origin before the record is logged | The request would run twice with a round trip in between, and routers would hold uncommitted data. |

**Review.** An independent model reviewer agrees for a full node, full disks and a single reply above the limit. For many replies at once, waiting is a fix, and the table gives no reason against it:
`must_postpone_large_reply()` already undoes a write with a large reply and lets it wait. The same could apply while unacknowledged replies take the room.
One case became worse: a reply above 1 MiB beside over 65 MiB of effects is no longer kept in the primary's memory, so the end of its stream makes that write `UNCERTAIN`.
[A later change](replies-with-removed-data.md) fixed both, and the three other cases too.

## What the simulator found

`tests/simulation/endpoint_fault_test.cc` runs the production endpoints and routers. It found no second execution and no reordering, but a hang, two needless errors, and a gap in its own checker.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| All of a site's requests for one shard hung | A write had to wait for an acknowledgement while the shard was offloaded, so it stayed in the shared session. Nothing woke it there, and the acknowledgement queued behind it. | Each change of the shard's state wakes a waiting shared session | `WriteThatAwaitsAnAcknowledgementDuringASlowRequestDelaysNoOther`; 1 of 3,000 runs |
| One paused node gave a router's client `UNCERTAIN` | A request is not resent once it has been on two stopped nodes. Each shard's stream remembered its own last loss, so a request whose slot moved counted one node twice. | The request remembers the node | `RouterFaults.FailureOfTheEndpointCausesNoError`, in about 1 of 100 seeds |
| An `EXEC` without any `WATCH` got a conflict | A read behind a lost `WATCH` marked its session on the new stream, to which the endpoint sends no `UNWATCH` | Only `WATCH` and `EXEC` mark it | `ReadBehindALostWatchDoesNotAbortALaterBlock` |
| A write took effect after its reply `WRONGTYPE` | It was the repetition of a write with a token, on another connection. An error leaves the token unused, and the first attempt, which had got `UNCERTAIN`, arrived later. | The checker lets that attempt take effect | |

Four deliberate bugs were found in at most 1 of 40 seeds: a move without its fences, a resend on an abandoned path, a resend above the fence's stamp, and the deletion of a pending request's receipt.
Each needs a late message to meet a move, an expiry or an acknowledgement. Spin and a unit test cover each instead.
