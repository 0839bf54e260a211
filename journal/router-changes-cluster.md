# Bug: a running router moved to another cluster

**Found by** a model tester who followed the manual.

**Symptom.** A router's first `--address` was given to another cluster, and its own cluster's data nodes restarted. The router adopted the other cluster, which acknowledged its writes, and never returned.

**Cause.** `EndpointSelector::accept_directory()` let the first address name a new cluster whenever no other link was established. That was meant for restores.

**Fix.**

| Case | Rule |
|---|---|
| A running router | Refuses every endpoint of another cluster, also if its path begins to name one |
| A takeover | Offers each cluster that its addresses name to the previous router, and keeps the one that is accepted. That needs no new message, so it works with a router of 0.5.0. |
| A first start | Asks every configured address, and waits for their answers, or for the silence timeout, before its first path. It exits with an error if two first answers differ. |

The comparison ends once two addresses have agreed and 5 s have passed. Without an end, a spare address that is first used months later could stop a router whose cluster two others had confirmed.
With only one answer it never ends, because that answer may be the wrong one.

**Cost.** A silent address delays the start by the silence timeout. After a restore into a new cluster, the operator restarts the routers.
A router whose only reachable address belongs to another cluster at its first start serves that one until a second address answers.

**Tests.** `router/router_stays_on_another_cluster`, `router/router_starts_with_addresses_of_two_clusters`, and five cases in `tests/unit/router/endpoint_selector_test.cc`.
