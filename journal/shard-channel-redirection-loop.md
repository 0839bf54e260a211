# Bug: gateways redirect a shard channel to each other (open)

**Found by** a model review of [pairs of mechanisms](mechanism-pairs.md).

**Symptom.** While a site's log member lags by 60 ms during a resharding from 4 to 2 shards, `SPUBLISH` and `SSUBSCRIBE` can be redirected over 100 times, until the copies have caught up. Stock clients give up after 16.

**Cause.** The site's copies and maps disagree about a slot's owner. A data command lets a primary decide, but a gateway executes these two commands itself.

**Fix.** None yet. Letting the gateway of a growing shard wait up to 0.5 s for its copy to own the slot still looped in 2 of 3 runs, so that shard is not always in the loop.

**Tests.** `test_lagging_gateways_do_not_redirect_a_shard_channel_to_each_other` is an expected failure.

**Cost.** None.
