# `init` crashed with data nodes in one site

**Found by** an independent model tester of cluster operations.

**Symptom.** `cluster init` aborted the only data node.

**Cause.** The layout always placed a successor in another site, and dereferenced `end()` when there was none. A later `reshard` assumed a second copy too.

**Fix.** With one data site, no successor is placed or counted.

**Tests.** `topology/init_with_one_data_site_crashes`, `Planner.PlacesShardsInASingleDataSite`.

**Cost.** None.
