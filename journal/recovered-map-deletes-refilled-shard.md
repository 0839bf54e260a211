# A recovered map deleted a shard that had been refilled

Found by an independent model reviewer of the log.

**Symptom.** The recovered map dated from a moment at which shard 1 was empty and about to be removed. Its log nodes started late, and the controller deleted three intact logs with 48 keys.

**Cause.** A shard without a primary counted as empty. A shard that the map showed as being created was not awaited either, and was replaced if its log nodes stayed down.
A new shard could also reuse the ID of a lost one, whose log nodes then deleted their logs.

**Fix.** Until a recovered map is verified, an active shard is erased only if its primary has no slots, or its log is already deleted. One that is being created is awaited like the others,
and its log is quarantined if it is erased. It is not replaced. No shard is added until every log node has reported its logs.

**Cost.** Recovered shards also wait for the creation of a log, which needs its three log nodes.

**Tests.** The `RecoveredMap` tests in `planner_test.cc`. The reviewer's four scripts pass, but depend on fixed times and are therefore not in the suite.

The controller cannot wait for log nodes that the recovered map does not list. [reused-shard-id.md](reused-shard-id.md) covers those.
