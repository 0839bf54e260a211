# A large write counted its value twice

**Found by** a model review of an [earlier fix](large-removals-misjudge-memory.md), which covered only containers with the same top base under the same key.

**Symptom.** A node of 256 MiB held a string of 128 MiB. During 20 large blocks that renamed it, 1,475 writes of other clients got `OOM`.

**Cause.** A fork's result and the old version both count until the commit. They counted in full if they shared a string's buffer, if the result had another key, or if the fork had added a layer.

**Fix.** Each result is matched with the old version of any changed key, and their common buffer or highest common base counts once. An old version is matched only once, so a `COPY` still counts fully.

**Tests.** `store/large_block_counts_renamed_value_twice` and `ForkMemoryTest.VersionWithAnAddedLayerCountsTheCommonBaseOnce`.

**Cost.** A comparison for each pair of changed keys, of which a fork has at most 512.
