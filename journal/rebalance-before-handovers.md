# `rebalance` returned before the primaries moved

**Found by** an independent model tester of cluster operations.

**Symptom.** After "The placement is balanced", the nodes had 0, 3 and 3 primaries. With `spread_primaries = false` they stayed so.

**Cause.** A rebalancing only chose preferred nodes, and left the handovers to the rule for returning after a failover.

**Fix.** A requested rebalancing ends with a step that hands each shard to its preferred node, unless that copy is slow. The choice is not repeated
in that step, because a handover disturbs the command rates on which it depends.

**Tests.** `topology/rebalance_returns_before_primaries_move`, `Planner.RequestedRebalancingEndsWithItsHandovers`.

**Cost.** None.
