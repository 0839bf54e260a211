# The cluster's metrics, the alerts and the audit log

An operator's trial found that an unreachable site raised only warnings, that no rule covered refused writes, that no metric had a client's latency through a gateway or
an endpoint, and that `ACL SETUSER`, `CONFIG SET` and `FLUSHALL` left no line in any log. The choices below follow from reading the code; none was benchmarked.

## Who exports the cluster's state

| Option | Verdict |
|---|---|
| Every data node refreshes its view for a scrape, as `status` does | Each scrape round would be traffic between all pairs of nodes, which the [status exchange](status-exchange.md) removed. A scrape would also wait for a silent node. |
| Every data node exports its view without a refresh | The details of a node that is no observer are up to one second per node old, so the nodes would disagree. |
| Only the controller | It has no successor in the outages that matter most. |
| **The observers: one data node in each site, and the controller** | Chosen. Their views are current without a further message. |

A site that is cut off, but still scraped, reports the other two as down. `min` over the reports would name all three sites, and `max` none. The alert takes the median over the reporting
sites, so `keelkv_cluster_reachable_nodes` has the label `reporting_site`. Problems had no severity; one is critical if it fails requests now or has lost data.

## Latency by site

The request tracer dropped a forwarded request, because it has no held reply. It now notes the request's number among the connection's pending requests, and records the time when that one
is released. Requests that are not sampled execute no further instruction. The round trips between sites are those that the lease thread already measures.

## Refused writes

The alerts use the existing error counters. A failover produces a burst of `CLUSTERDOWN`, so `for` is longer than the range of `rate`. The price is a delay of 3 minutes; a shard without a primary
and a full disk have faster alerts. An error inside a block counts as `EXECABORT`, which no alert covers, because clients cause it too.

## Where a command is logged

Logging in the handlers would miss refusals, and would log an endpoint's `FLUSHALL` once for each shard. The connection that has the client's socket logs instead. It creates a record at the
first attempt, and writes it with the reply's error code, or with `unknown` in its destructor. The request path gains two tests: `is_audited` and the record's pointer.

- One line after the result was preferred to two lines around the command. A crash in between therefore loses the line.
- A gateway logs `forwarded`. The result would need a hook for each forwarded reply.
- Only the primary sees a command inside a script or `IDEMPOTENT`, so it logs those. An undone and repeated script shares one record.
  An endpoint's clients share their context on a stream, so the primary knows their user, but only the endpoint's address.
- Arguments are hidden unless a rule shows that they are public. Hiding only `>password` would log the password of a client that forgets the `>`. Error texts quote arguments, so only the code is logged.
- A restore sends `MIGRATION BEGIN` and `END` for each of 16,384 slots, so a connection's consecutive repetitions are skipped.
- Clients without rights, and libraries that send `SCRIPT LOAD` on each connection, could fill the disk. Each such class has its own token bucket, so that it cannot hide an executed change.

Tests: tests/integration/test_alerts.py, test_dashboard.py and test_audit_log.py.
