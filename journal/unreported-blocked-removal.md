# `status` missed a removal without room

**Found by** an independent model tester of cluster operations.

**Symptom.** `remove-node` waited without end because the other node of the site was too small, and `status --check` passed.

**Cause.** The diagnosis had no such problem.

**Fix.** It reports a leaving node with a copy or log member for which the placement finds no destination, once no transfer runs in that site.

**Tests.** `topology/stuck_removal_is_not_reported`, `Diagnosis.ReportsARemovalOnlyIfItLacksRoom`.

**Cost.** None.
