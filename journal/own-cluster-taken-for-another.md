# A data node took its own cluster for another, and exited

Found by stopping random processes for 0.3 s during the setup of `topology/site_client_loops_on_reused_port`, in 1 of 35 runs.

**Symptom.** During `cluster init`, a data node exited with "the cluster map came from a log node of another cluster", so `local up` failed.

**Cause.** A node withholds each log status that has a cluster ID until it knows its own. If it learned that from the cluster map, those statuses stayed withheld until the next ones arrived.
The check for a misidentified cluster counted two withheld statuses as a majority of another cluster, without comparing their ID.

**Fix.** The check counts only IDs that differ from the node's. It has no cost.

**Test.** `MemberTracker.ComparesStatusesThatPrecedeClusterIdWithThatId`.
