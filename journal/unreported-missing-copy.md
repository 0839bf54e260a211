# `status` missed a copy that did not run

**Found by** an independent model tester of cluster operations.

**Symptom.** A reachable data node with an outdated file ran none of its copies, and `status` on other nodes had no problem.

**Cause.** The diagnosis visited only the reported copies.

**Fix.** It also reports each copy of the map that its reachable node does not report.

**Tests.** `topology/node_without_copies_is_not_reported`, `Diagnosis.ReportsACopyThatAReachableNodeDoesNotRun`.

**Cost.** None.
