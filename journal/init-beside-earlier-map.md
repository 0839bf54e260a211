# `cluster init` created a system log that could never elect a leader

**Found by** a model that followed the manual as an operator.

**Symptom.** After the loss of all three log disks, `init` failed with "no controller is reachable". It kept failing after the data nodes had restarted, until the log directories were erased again.

**Cause.** `init` checked only that no log node stores a shard log. The running data nodes then reported the lost log's commit LSN to the new members, which store it and elect no leader that lacks it.

**Fix.** Before it creates the log, `init` refuses if any reachable data node reports a committed copy of the map. It names those nodes and the step to take.
The check is skipped once two log nodes store the system log, so an interrupted `init` can be repeated.
The message first recommended a forced recovery, but a test showed that it needs a member that has the log.

**What remains.** `init` does not wait for unreachable data nodes, so it cannot see their maps.

**Test.** `test_init_changes_nothing_while_a_data_node_has_a_map`, in which either the node that executes `init` or only another one has the map.

**Cost.** One pass over the nodes' statuses in `init`.
