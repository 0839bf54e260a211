# `SPUBLISH` went to every data node

**Found by** a model tester of scale.

**Symptom.** 10 MB of messages sent 60 MB to six nodes without a copy of the shard. With 84 data nodes, 1 kB cost the publisher's node 87 kB and 1.6 ms of its control thread.

**Cause.** A worker sent one batch of all its messages to all nodes.

**Fix.** It sends one batch for each shard, to the nodes of that shard's copies. The format is unchanged, so release 0.4 receives them too. Two cases still go to all nodes:

- During a resharding, or if the map names another owner. Gateways of two shards may then serve one channel ([shard-channel-redirection-loop.md](shard-channel-redirection-loop.md)).
- A message that follows a `PUBLISH` of the same port in the same iteration, because a connection's messages must stay in order.

**Rejected.** One batch for the union of all recipients would reach every node as soon as a worker is busy. A batch for each node would encode each message several times.

**Not done.** The messages still pass through the control threads, and `PUBLISH` still goes to nodes without subscribers.

**Tests.** `topology/spublish_reaches_every_node`, `OutgoingMessagesTest.*`.

**Cost.** A slot lookup for each shard message, and one frame for each shard instead of one for each worker.
