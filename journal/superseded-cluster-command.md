# A superseded command waited without end

**Found by** an independent model tester of cluster operations.

**Symptom.** A `reshard` whose goal had been replaced kept printing "0 slots to move". So did `remove-node` after `add-node` had cancelled it.

**Cause.** Both waited only for their own outcome.

**Fix.** They fail once the status has shown another goal for 2 s, which covers a node whose map is a moment behind. They and `rebalance` also
ignore the status of a node without a current map, which could show a change as finished.

**Tests.** `topology/superseded_command_waits_forever`.

**Cost.** None.
