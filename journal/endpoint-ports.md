# The ports of the endpoints

## Problem

Every data node needs two more ports. Existing configuration files do not name them, may have several nodes on one machine, and must keep working,
also with release 0.4.0, which refuses unknown settings. So the ports need defaults that follow from the file alone.

## Options

No option has a cost at run time, so these were compared on the example file, the local layouts and the tests' files.

| Default | Objection |
|---|---|
| 6379 and 6380 | A second node on the machine, or the Redis that is being migrated, has them. |
| The last two ports of the client range | They are the site ports of copies 127 and 128, which the default range promises. |
| The two ports above the client range | The obvious `client_port` of a second node on the machine, 7512, is then held by the running first node. |
| Beside `peer_port` | The same, for the second node's `peer_port`. |
| **The highest unused ports below `client_port`** | They would lie outside a local cluster's 1,000 ports, so there the search starts below the relay's port. |

Two host names can belong to one machine, so the search avoids the ports of all nodes. Two nodes with the same `client_port` cannot share an address, and
get the same ports, which a firewall or a load balancer prefers.

The cluster map does not record the ports. Records that 0.4.0 wrote would lack them, and a change would need `add-node`. Each node reports them in its
status instead, in a field that 0.4.0 ignores. For a node that has not reported since this one started, `status` uses the configuration file.

## Connections

`SO_REUSEPORT` with a listener on each worker would place connections by a hash. With 64 connections on four workers, the standard deviation of a worker's
share is then 22% of the mean, and the busiest worker sets the tail. One listener on worker 0 passes each socket to the worker with the fewest
connections instead. That costs one posted task for each connection, and the TLS handshake runs on the chosen worker.

`/ready` is unchanged, because an upgrade waits for it on a drained node, and because it fails on every node while one shard has no primary. A load
balancer needs the opposite in both cases, and gets `/ready/endpoints`.

## Stopping

A worker without sessions finishes its shutdown at once. A connection that the listener passed to it later would have been cut off at the exit, with a write of unknown
outcome. So a stopping worker 0 keeps new connections, and stops listening unless it redirects.

A cluster endpoint starts to redirect a connection only where new input begins outside a transaction. ioredis resends a pipeline only if all of it failed alike, and no client repeats a `WATCH`.

## Tools

Imports and restores fence each shard's writes, and load functions shard by shard with a token. Through a cluster of one primary, such a load would reach one shard.
So they ask an endpoint for the direct addresses instead, and need to reach those.

## The count of `PUBLISH`

It covers the endpoints of one node, as a Redis Cluster node counts only its own subscribers. A count of the cluster needs a round trip to every node for each message,
or a copy of all subscriptions on every node, and a `SUBSCRIBE` that waits for all of them.

## Tests

`Configuration.DefaultEndpointPortsAvoidEveryPortOfTheFile`, and `tests/integration/server/test_endpoint_ports.py` and `test_endpoint_retirement.py`.
With `--endpoint-clients`, the 101 tests of ten files in `tests/fault` checked 9.7 million operations across 279 faults, and found no violation.
