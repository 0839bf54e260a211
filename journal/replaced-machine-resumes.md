# A replaced machine resumed and stopped shards

**Found by** an independent model tester of cluster operations.

**Symptom.** A hung data node was replaced under the same name at another address. After it resumed, 5 of 9 shards answered `CLUSTERDOWN` without end.

**Cause.** A node found itself in the cluster map by name alone. The old process ran copies and won the handovers to that name, and no node could reach it.
Before `add-node`, the new process could likewise become an unreachable controller.

**Fix.** A process whose `host` or `peer_port` differs from the map's runs no copy. It campaigns for the system shard only while it sees no
copy on another node. Without that exception, a cluster whose data nodes have all changed their addresses could never accept `add-node`.

**Tests.** `topology/replaced_machine_returns_and_stops_shards`, `Topology.NodeWithAnotherPeerAddressRunsNoCopyAndLeadsOnlyIfNoOtherCan`.

**Cost.** A node with a changed peer address serves no shard until `add-node`, even if the old address still reaches it.
