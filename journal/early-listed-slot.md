# node-redis failed on the slot that lists a new shard

Found by an independent model tester of clients.

**Symptoms.** In a resharding without faults, node-redis failed requests with `Too many Cluster redirections`. If a new shard's first move waited for memory, that lasted, and `export` failed too.

**Cause.** The topology [lists a new shard](keyless-commands.md#a-shard-that-no-client-knows) with one slot that it redirects, throughout its first move. node-redis ignores the address in `MOVED`,
fetches the topology and returns, 16 times within about 100 ms.

**Fix.** The first move into a shard takes an estimated 4 MiB instead of 1 GiB, or one slot, so it lasts little longer than the listing of 0.5 s. The new shard delays each redirection of that slot by up to 400 ms
if the connection has named its library as node-redis, whose attempts then span 6 s. Other clients follow `MOVED`, and would only lose time.

Listing the shard only just before the freeze was rejected: it has had the source's scripts since the import began, and would miss a `SCRIPT FLUSH`.

**What remains.** A first move can still take longer: if its own few slots exceed the free memory, or if flushes keep delaying it.

**Tests.** `clients/node_redis_fails_on_slot_of_new_shard` and `clients/waiting_move_makes_slot_unreachable`.

**Cost.** One more move for each new shard.
