# An added node let cut-off nodes keep a deleted user

Found by an independent model tester of documented caveats.

**Symptom.** Two of three data nodes were cut off together, and the operator added a fourth. `ACL DELUSER` was then acknowledged, and the two went on accepting new connections of that user.

**Cause.** A change of users is acknowledged unless the nodes that lack it are a majority, which could confirm its own map. The sender counted 2 of 4 in the new map, and the cut-off nodes 2 of 3 in theirs.

**Fix.** Each addition or removal of a data node keeps the previous set in the map (`control/data_node_sets.cc`). A change is acknowledged only if the missing nodes, with those removed since, are a majority in none of them.
The controller erases a set once the nodes that may lack the current map are no majority of it, or have all been removed.
The first fix compared only names. A second model tester replaced a cut-off node under its own name, so a node with a new address now counts as removed.

**Cost.** Changes of users and settings get `UNCERTAIN` until those nodes return or are removed, even if most of the present nodes run. Settings are included because cut-off nodes would answer `CONFIG GET` with outdated values. One setting in the map, which release 0.3 preserves.

**What remains.** Removed nodes that the operator leaves running, and that are a majority of their map, keep their users. Otherwise two destroyed nodes would block such changes for good.
The cluster cannot tell those from running ones, and the running ones see the same as in an outage of the system log, during which they must serve.
[A later fix](unconfirmed-node-accepts-revoked-password.md#removed-nodes) supersedes this, and the decision below.

**Tests.** `Planner.NodesThatMissedAChangeOfTheDataNodesRemainAMajority`, and `tests/regression/security/added_node_lets_cut_off_nodes_keep_deleted_user.py` with `changed_address_lets_cut_off_node_keep_deleted_user.py`.

**Review.** An independent model reviewer agrees that the cluster cannot tell destroyed nodes from cut-off ones, but **refutes** that changes would have to block for good.
`has_outdated_majority` takes a removal as proof that the process has stopped, although the `add-node` that replaces it asks for no such statement.
The earlier set could stay, and changes get `UNCERTAIN`, until the operator confirms that those nodes have stopped, as `force-recover` requires consent.
Only a false confirmation would then leave the user valid. That costs one more step after the loss of most data nodes, and has not been tried.

**Decision.** That confirmation was not built. The removed nodes would accept the user with or without it, because no message reaches them. It would only repeat the manual's instruction to stop a removed node,
and the replacement of two lost nodes by the procedure of 0.3.0 would leave every later change of users `UNCERTAIN`.

A second independent model reviewer finds that this shows a cost, and not that no fix exists. The promise concerns an *acknowledged* revocation, so `UNCERTAIN` would keep it even though those nodes accept the user.
Only the last reason stands. The case also needs an operator who skips the documented stop of most data nodes.
