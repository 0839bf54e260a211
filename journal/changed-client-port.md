# A changed client port did not listen

**Found by** an independent model tester of cluster operations.

**Symptom.** After a change of `client_port` and `add-node`, clients got `MOVED` to a port that refused connections.

**Cause.** A port updated its listeners before it took its new address from the topology.

**Fix.** It updates them again after that.

**Tests.** `topology/changed_client_port_does_not_listen`.

**Cost.** None.
