# A node dropped messages without disconnecting their subscribers

Suspected by a model that read the code, and then reproduced. Release 0.3.0 does not have it.

**Symptom.** In a cluster with stored users, a data node restarted while the system log was slow. A subscriber on another node missed a part of a burst of 24 MiB, and stayed connected.

**Cause.** After a peer has connected, a node [holds messages](resumed-node-serves-deleted-user.md) until it has confirmed its users. It dropped those beyond 16 MiB.

**Fix.** Such a drop disconnects the node's subscribers before any later message reaches them, as a drop without the lease on the users does.

**Cost.** Subscribers of other channels, and monitors on their ports, are disconnected too.

**What remains.** The queues to lagging workers and peers still drop messages without a disconnection, as in 0.3.0. That is a documented limit.

**Test.** `tests/regression/clients/held_messages_are_dropped_silently.py`.
