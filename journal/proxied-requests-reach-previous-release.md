# Proxied control requests could reach release 0.3

Found in a review of the formats before release 0.4.

**Symptom.** None was observed. During a rolling upgrade and a route failure, a node of release 0.3 would have answered a request that it was meant
to pass on. Its answer to `PublishMap` would have counted as the target's, so a revocation could be acknowledged before the target had it.

**Cause.** `Request::target_node` and the new fields of `Broadcast` were gated on cluster version 2, which release 0.3 also has. It drops unknown fields.

**Fix.** They need cluster version 3.

**Cost.** Until `finalize-upgrade`, control requests, slot moves and Pub/Sub do not pass through the third site, as in release 0.3.
