# Bug: a drain made ioredis execute a transaction without its WATCH (partly open)

**Found by** a model tester who recorded histories.

**Symptom.** ioredis with `slotsRefreshInterval` sent `WATCH` to a cluster endpoint, which was then drained. It sent its block to the successor, and overwrote another client's write.

**Cause.** The topology named the successor at once. Only `MOVED` was withheld from a connection with a watch, and ioredis asks for the topology on another connection.

**Fix.** A cluster endpoint names its successor, and redirects, once no connection of its node has a watch, or after 10 s. All workers begin together. A stopping node waits for that too.

| Option | Verdict |
|---|---|
| Redirect at once, and delay only the topology | A redirected client would be sent back by its next refresh, and lose the watches that it has on the successor. |
| Delay or refuse the request for the topology | node-redis needs it to follow `MOVED`. |
| Hold new `WATCH` requests until the open ones have ended | One long watch would stall all other transactions beyond GLIDE's timeout of 250 ms. |
| Let the successor refuse blocks without a watch | It cannot tell them from ordinary blocks, which would fail in every drain. |

None of those four was built.

**Cost.** A drain moves its clients 20 ms later, and up to 10 s later while watches are open. So does a stop.

**What remains.** A watch that is open at the limit, or that begins in the 20 ms in which the workers agree, is unprotected if its client refreshes the topology before `EXEC`. A node whose watches always overlap reaches that limit.
The user flag `requirewatch`, a router or a standalone endpoint avoids it.

**Test.** `endpoint/drained_endpoint_loses_watch`.
