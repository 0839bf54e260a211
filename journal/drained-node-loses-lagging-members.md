# A drained log node lost its members when its disk was slow

**Found by** a model tester. A drained node's members are promised to stay, but they moved about 8 s after its disk became slow, as disk maintenance makes it.

**Cause.** Only the replacement of a failed node checked the drain, and not that of a lagging member.

**Fix.** Both do. While the drained member lags, a failure of another member stops writes, as in a site with one log node, and `status` reports the lag.

**Tests.** `Planner.LaggingMemberStaysOnDrainedNode`, and the script `drained_log_node_loses_members`.
