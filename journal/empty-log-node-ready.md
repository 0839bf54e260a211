# An empty log node reported ready

**Found by** an independent model tester of cluster operations.

**Symptom.** After its disk was replaced, a log node answered `/ready` with 200 until a data node connected. A script would have gone on to the next disk.

**Cause.** The node knew of a missing log only while a copy watched it.

**Fix.** Data nodes with a confirmed map name the node's logs in each status request. It is ready only after such a request, and when all those logs vote.

**Tests.** `topology/empty_log_node_reports_ready`.

**Cost.** Two fields of `LogNodeStatusRequest`. A log node is not ready before `init` or `add-node`, nor after a start while no data node has a confirmed map.
