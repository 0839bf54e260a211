# node-redis failed on the slot that lists a new shard

Found by an independent model tester of clients.

**Symptoms.** In a resharding without faults, node-redis failed requests with `Too many Cluster redirections`. If a new shard's first move waited for memory, that lasted, and `export` failed too.

**Cause.** The topology [lists a new shard](keyless-commands.md#a-shard-that-no-client-knows) with one slot that it redirects, throughout its first move. node-redis ignores the address in `MOVED`,
fetches the topology and returns, 16 times within about 100 ms.

**Fix.** The first move into a shard takes an estimated 4 MiB instead of 1 GiB, or one slot, so it lasts little longer than the listing of 0.5 s. A connection that has named its library as node-redis gets the slot's real owner in `CLUSTER SLOTS`,
and the new shard with the empty range from 1 to 0, which adds it to the client's primaries.

Listing the shard only just before the freeze was rejected: it has had the source's scripts since the import began, and would miss a `SCRIPT FLUSH`.

**Failed attempt.** The first fix delayed each redirection by 400 ms, so that the client's attempts spanned 6 s. A first move can take longer, in principle, although readers and flushes delayed it by only 5 s in a test. The script therefore checks the topology itself too.

**Tests.** `clients/node_redis_fails_on_slot_of_new_shard` and `clients/waiting_move_makes_slot_unreachable`.

**Cost.** One more move for each new shard.
