# A live migration left a new shard without a library

**Found by** reading, and reproduced on a running cluster.

**Symptom.** Site c was cut off just after a resharding had created a second shard. The source then loaded a library, and `FCALL` on the second shard answered `Function not found`.

**Cause.** `replace_libraries` asked one node for the topology, and wrote to each shard in it. Every such write succeeds if the topology only lacks a shard.
[The fix for the other tools](tools-trust-stale-topology.md) had missed this function, which a cutover and an abort use too.

**Fix.** After the writes, it sends `MIGRATION READ` for each slot to the supposed primary, and starts again with another node's topology after a redirection.
`confirm_primaries` does not fit, because its `EXISTS` gets `LOADING` for a slot that the migration is loading.

**Cost.** 16,384 pipelined reads for each change of the libraries, and in the pause of a cutover, which visits every slot three times instead of twice.

**Test.** `migration/stale_topology_omits_library_on_new_shard`. A mock reports the old topology there, because the partition has to win a race with the first move.
