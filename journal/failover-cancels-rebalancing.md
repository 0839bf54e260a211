# `failover` cancelled a rebalancing

**Found by** an independent model tester of cluster operations.

**Symptom.** After `add-node` and one `failover`, the new node got none of 12 copies.

**Cause.** To protect its choice of a primary, `failover` ended the whole rebalancing.

**Fix.** The map records what the rebalancing has yet to do with primaries, and `failover` cancels only that.

**Tests.** `topology/failover_cancels_rebalancing`, `Planner.OperatorsChoiceOfPrimaryLetsAWaitingRebalancingMoveTheRest`.

**Cost.** A new field of `ClusterRecord`. A controller of an older release ignores it, and also rebalances the primaries.
