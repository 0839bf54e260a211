# Resending exactly once without a copy of the shard

## Problem

A gateway learns which requests were applied by reading its shard's log. One address for all shards, and a router on the client's machine, need the same from a node that reads no log.
The shard must therefore remember outcomes, as in RIFL and in Raft's client sessions. The protocol was modelled before any code: [spec/outcomes.md](../spec/outcomes.md).

The hard case is an endpoint that the router has left, but that is only paused. It still has the old requests, and may send them at any later time, to any shard, with any map.

## Options

The costs are computed for 5,000 routers and 512 shards. Only the chosen options are in the model.

| Question | Option | Cost | Chosen |
|---|---|---|---|
| How a shard learns of a router | The endpoint opens the shard for the router, and then asks the router whether it is still current | A commit and a round trip to the router before the first request, and 2.6 M openings if they are made in advance. It is also not enough: the old endpoint may have opened a slot's later owner long before. | No |
| | A change of endpoint fences every shard that the old one has used | A resend waits for all those shards, so one failed shard delays the requests for all others | No |
| | Each request names its path, and the first one raises the fence in its own record | No further round trip, except that a path's first read waits for a commit | Yes |
| A moved slot | Resolve each request on the source first | A new endpoint must know every former owner, and a removed shard must stay until all routers have asked | No |
| | The last transfer has the slot's receipts and all fences | About 40 B for each origin, or 200 kB for each move | Yes |
| Deleting the entry of a router that is gone | A lease for each router in the system log | Safety depends on that lease, and on the system log's availability | No |
| | One horizon for each shard, compared with the router's own stamps | One number. Only comparisons of stamps matter, so a wrong clock causes refusals and never a second application. | Yes |

The horizon follows the idea of at-most-once messages with synchronized clocks. A router whose stamps are below a horizon learns it from the refusal, and continues above it.
A first draft had only the horizon, for known origins too. A pop that blocks for an hour would then get `UNCERTAIN` in a failover, so each entry has its own floor, and an origin with pending requests keeps its entry.

## Rules that were not in the first sketch

Each came up while the model was written, and its removal is now a deliberate bug that Spin finds.

- **A timeout must end the path.** The router's acknowledgement of a request that timed out deletes the receipt on one shard, while the request is still on its way to another. If the slot then moves there, it executes again.
- **An acknowledgement must raise the fence,** or the former endpoint resends a request whose receipt is gone.
- **A fence must raise the highest stamp.** Otherwise deleting the entry forgets the fence without raising the horizon, and the old path executes a request that the client was told had no effect.
- **A write waits behind a reply that only the endpoint has,** such as a refusal, or a read of another slot on a connection with total order. If the endpoint fails, the resend would execute after that write.

## Result

Twelve searches of up to 5.8 M states have no violation, and all 17 deliberate bugs are found, each within 18,000 states. Two requests on four paths with a failover did not finish in 100 s.

## Open cost

A receipt carries the replies of the same slot's earlier reads that the router has not acknowledged. A gateway avoids that today by repeating such reads on its copy.
A pipelined `HGETALL` before an `HSET` would log the whole hash, so above a size limit the write should wait for the acknowledgement instead. The model allows both, and the limit needs a measurement.
