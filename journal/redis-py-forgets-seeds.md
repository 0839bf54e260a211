# redis-py does not leave a site whose only data node is down (open)

**Found by** an independent model tester of site addresses. `clients/redis_py_stays_down_after_gateway_crash` shows it.

**Cause.** By default redis-py replaces its seeds with the nodes that `CLUSTER SLOTS` lists. A site address lists only the site's gateways, so after their node crashes the client knows no other address. `dynamic_startup_nodes=False`, or a second data node in the site, avoids it.

**Considered, not built.** Listing the other sites' copies as replicas would give redis-py more seeds. But a client that reads from replicas would send its reads to another site, and clients that connect to every listed node would notice the failure of another site, which a site address promises to hide. It needs a run of all four clients through `tests/clients/test_site_addresses.py` before it can be judged.
