# redis-py does not leave a site whose only data node is down (open)

**Found by** an independent model tester of site addresses. `clients/redis_py_stays_down_after_gateway_crash` shows it.

**Cause.** By default redis-py replaces its seeds with the nodes that `CLUSTER SLOTS` lists. A site address lists only the site's gateways, so after their node crashes the client knows no other address. `dynamic_startup_nodes=False`, or a second data node in the site, avoids it.

**Considered, not built.** Listing the other sites' copies as replicas would give redis-py more seeds. But a client that reads from replicas would send its reads to another site, and clients that connect to every listed node would notice the failure of another site, which a site address promises to hide. It needs a run of all four clients through `tests/clients/test_site_addresses.py` before it can be judged.

**Review.** An independent model reviewer found that a fix is possible, and that neither objection applies to it. The server can extend `CLUSTER SLOTS` only for connections whose `lib-name` is redis-py, with the empty range from 1 to 0, whose replicas are the site's addresses on other nodes. redis-py 7.4 keeps them as seeds and routes no key to them. With that entry added to the reply inside the client, it recovered 54 ms after the crash, while an unchanged client stayed down for all 30 s. No server fix was built. Commands for all nodes, such as `PING`, would reach other sites, and `redis.asyncio` was not tried.

**Attempt.** That entry breaks programs that work today. With it, added in the same way, `keys(target_nodes="all")` raised `ClusterDownError` in a healthy cluster, and `ping(target_nodes="all")` raised `ConnectionError` after a crash in another site.
Both succeed without it. redis-py keeps its seeds and its nodes in one table, so no reply adds only a seed. Nor can the extra addresses answer `KEYS`: their keys would appear twice, and an empty reply would be wrong for a client of a former gateway.
