# Bug: a site client was redirected to its own connection without end

**Found by** an independent model tester of changes of the topology.

**Symptom.** After a resharding had turned a site port's number into another shard's direct port, an open connection got `MOVED` to its own address for ever.

**Cause.** The listener was closed, but not its connections.

**Fix.** Each connection of a closed listener closes after its next reply.

**Tests.** `tests/regression/topology/site_client_loops_on_reused_port.py`.

**Cost.** Those clients reconnect once.
