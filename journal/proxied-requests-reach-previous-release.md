# Proxied control requests could reach release 0.3

Found in a review of the formats before release 0.4, and by an independent model tester of upgrades.

**Symptom.** During a rolling upgrade, with one site isolated, a node of release 0.3 answered a request that it was meant to pass on. Its answer to `PublishMap`
counted as the isolated node's, so `ACL DELUSER` was acknowledged while that node still served the user.

**Cause.** `Request::target_node` and the new fields of `Broadcast` were gated on cluster version 2, which release 0.3 also has. It drops unknown fields.

**Fix.** They need cluster version 3.

**Cost.** Until `finalize-upgrade`, control requests, slot moves and Pub/Sub do not pass through the third site, as in release 0.3.

**Test.** `tests/regression/topology/upgrade_confirms_revocation_early.py`.
