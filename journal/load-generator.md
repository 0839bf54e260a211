# The load generator

**Problem.** The peak is 1.8 million requests a second on a machine that also runs 192 shard
copies, and every answer has to be checked. `valkey-benchmark` checks nothing and has no game mix.

**Checking without storing.** Values are a function of (seed, player, version), and a ledger keeps
8 bytes per value: the last version confirmed and the last sent. That needs the order of a value's
writes to be known. Pinning each player to one connection would give that, but it queues a hot key's
reads behind its writes and hides what committed-version reads gain. We allow one write in flight
per value instead. The cost: one value gets at most about 300 writes a second, so leaderboards are
the only keys that are written faster.

**Keeping pipelines full.** If every thread talks to all 64 shards, a thread at 225,000 requests a
second has about one request per shard every 250 microseconds, so it makes two system calls per
request (computed, not built). Keys therefore carry a hash tag that maps players to slots in order,
and a thread's players fall on a few shards.

**Values.** Slices of a shared random pool would be cheapest, but snapshot compression would find
the repeats and flatter the rebuild rate. Each value comes from its own generator state instead.

**Finding the new primary.** An isolated node serves an old slot map, and epochs of different shards
are not comparable after a resharding. So the generator trusts `MOVED`, and takes from
`CLUSTER SLOTS` only the slots whose current primary has stopped answering.

**Speed.** One thread against eight Valkey 9.1 shards, pipeline 64, on a shared machine, one run of
2 s: 532,000 game requests a second, or 1,150,000 `GET` and `SET` over 2 million keys.

**Not checked.** A rank is only checked for its range; the differential test covers exact ranks.

## Wrong answers from a healthy Valkey

The generator had reported wrong answers from Valkey 9.1.0 with four I/O threads in two of eleven runs. If its checker or its socket code
were at fault, the data node, which shares that socket code, could be too.

On a busy machine it recurred in three of ten runs, always in the audit, which pipelines 256 requests. The examples showed a connection
that was out of step: `GET` received fields of an `HGETALL`. To take our code out of the question, a preloaded library recorded the raw
results of `send` and `recv`, and a separate parser paired them. **The bytes from Valkey lacked the beginning of one `HGETALL` reply.** So the
checker is right, and so is its report.
