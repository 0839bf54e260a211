# A restore into an unfinalized cluster failed after writing keys

**Found by** an independent model tester of the tools.

**Symptom.** A restore of a finalized cluster's archive wrote the keys, and then failed with an error of `TOKENSET`. The keys were left without their tokens.

**Cause.** Until its upgrade is finalized, a cluster refuses tokens of format 4, which release 0.3 cannot read.

**Fix.** The tool finds the newest accepted format by sending an expired token, which stores nothing. If that format is an older one, it first rebuilds the shards without writing, and refuses a newer token with the advice to finalize. Converting the tokens was rejected: format 3 has no references to other slots, and another fingerprint for scripts.

**Test.** `backup/restore_fails_in_unfinalized_cluster`.

**Cost.** Before the finalization, a restore or repair rebuilds each shard twice.
