# Bug: gateways redirected a shard channel to each other

**Found by** a model review of [pairs of mechanisms](mechanism-pairs.md).

**Symptom.** While a site's log member lagged by 60 ms during a resharding from 4 to 2 shards, `SPUBLISH` and `SSUBSCRIBE` could be redirected over 100 times, or get `CLUSTERDOWN`. Stock clients give up after 16 redirections.

**Cause.** The site's copies and maps disagree about a slot's owner. A data command lets a primary decide, but a gateway executes these two commands itself, and did so only if its copy owned the slot.

**Failed attempt.** Letting the gateway of a growing shard wait up to 0.5 s for its copy to own the slot still looped in 2 of 3 runs.

**Fix.** A message reaches the subscribers of every port, so a channel needs no single owner. A gateway also serves it if its map names its shard, or while its shard grows.
It sends `SUNSUBSCRIBE` when neither holds any more.

**Tests.** `test_lagging_gateways_do_not_redirect_a_shard_channel_to_each_other`, which now accepts no error but `MOVED`.
Three reshardings with two data nodes in each site and a lag of 100 ms gave 221 refusals and one loop before, and none afterwards.

**Cost.** During a resharding, the reply of `SPUBLISH` may count the receivers of the other shard's port.
