# Finalization reported success through an old node

**Found by** an independent model tester of upgrades.

**Symptom.** With the address of a 0.3.0 node, `finalize-upgrade` printed "The upgrade is finalized", and the cluster version stayed 2.

**Cause.** The tool compared the cluster version with the newest one of the node that it asked. For 0.3.0, version 2 is final.

**Fix.** The tool refuses a node whose newest version is below its own, before the request and while it waits.

**Tests.** `topology/finalization_reports_success_on_old_node`.

**Cost.** A cluster that still runs 0.3.0 is finalized with the tool of 0.3.0.
