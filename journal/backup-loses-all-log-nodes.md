# A backup that missed the replacement of all log nodes stayed stuck

**Found by** an independent model tester of the operator's tools.

**Symptom.** The log nodes of all sites were replaced while the backup was paused. It then failed every round, although its configuration file was current.

**Cause.** It asked only the nodes of its last cluster map.

**Fix.** When those fail, it reads the configuration file again, and asks its log nodes for the map too. The cluster ID is checked as before.

**Test.** `backup/backup_loses_replaced_log_nodes`.

**Cost.** A failing round reads the file.
