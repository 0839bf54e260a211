# A transaction that waited for its turn ignored WATCH

**Found by** an independent model tester of the core.

**Symptom.** `EXEC` succeeded and overwrote an acknowledged `INCRBY` of a watched key.

**Cause.** A fork checks neither watches nor limits, because an attempt on the worker precedes it. A block with over 2 MiB of compressed keys cannot fork, so it waited for the shard's database, and its next try skipped the worker. If those keys had been deleted or expanded meanwhile, it then forked.

**Fix.** A request that skips the worker never forks. It takes the shard's database, where every check runs.

**Tests.** `store/watch_ignored_by_block_that_waited_for_its_turn`.

**Cost.** Such a request blocks its shard although it could have forked.
