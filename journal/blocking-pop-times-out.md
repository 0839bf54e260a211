# A blocking pop got `UNCERTAIN`, and took its element afterwards

**Found by** a model tester.

**Symptom.** With two log nodes paused, `BLPOP key 0` through a router got `UNCERTAIN` after 1.85 s. Its record committed when they resumed, and the element was gone.

**Cause.** A blocking command was exempt from the timeouts of the endpoint and the router only while a primary reported it as blocked.

**Fix.** A blocking pop that may have reached a shard has no timeout on an endpoint or a router, also across shards. It stays pending until its shard has looked for its receipt, or its client leaves.
The router recognizes the six commands by name, because it may have no endpoint to ask.

**Cost.** Such a pop gets no error during an outage, and its reply can come long after its own timeout. The requests behind it wait too.

## What remains

| Case | Why |
|---|---|
| `LPOP` and the other pops that do not block | Their reply is promised within a stated time. At that time the record may be on one log node, and only the next election decides it, so the only true reply is `UNCERTAIN`. A token lets the client ask again. A pop in two phases, which returns the element unless its delivery is confirmed, was not built. |
| A site or direct address | The error is what moves a stock client to another site, so an isolated node would keep its clients for the whole partition. Not tried. |

**Tests.** `BlockingPopWaitsForItsOutcomeBeyondTheTimeout` of the router and of the channel, and `endpoint/uncertain_blocking_pop_loses_element`.
