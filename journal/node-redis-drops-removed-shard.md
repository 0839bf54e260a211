# node-redis fails a request to a shard that is being removed (open)

**Found by** repeated runs of `test_resharding_returns_no_error` on a busy machine. It failed once, and then passed 48 runs.
An independent model tester of clients then reproduced it: with about 100 concurrent calls it hit about half of all removals, on direct and site addresses.

**Symptom.** Calls fail with `Disconnects client`: 63 to 116 in each of three runs with 200 loops of `INCR` and `PUBLISH`, from six shards to one. A failed call may have been executed.

**Probable cause.** After a `MOVED`, node-redis fetches the topology and destroys its connections to unlisted nodes, with the requests on them.
A shard leaves the topology with its last slot, and another request can be on its way to it at that moment.

**Not tried.** Listing the drained shard with an [empty range](early-listed-slot.md) until its clients have left. The client would then keep a primary whose port soon closes, which may stall its commands without keys.
By its source, node-redis 6.4 refreshes the topology only 5 s after such a port has closed, and then fails the commands that it has queued for it.

**Runs with 50 counters.** The test's steps ran 24 times while the client and the data nodes were stopped at random for up to 30, 60 or 150 ms. None got `Disconnects client`.
One of the 8 runs with the longest stalls failed increments of two counters with `Too many Cluster redirections` while the cluster grew.
16 further runs with stalls of up to 150 ms had no error at all.

The probable cause of that second error is that a source answers `MOVED` before the cluster map has the move, and node-redis follows only the map, 16 times without a delay.
Without injected stalls, at a load average of 100, a limit of 2 redirections failed in 5 of 16 runs, and one of 5 in none. The test does not accept this error.

**Tests.** `clients/node_redis_drops_removed_shard` is the expected failure. `test_resharding_returns_no_error[node-redis]` ends as an expected failure if every failed request has the error `Disconnects client`, and none failed before the shard's removal.
Its other assertions run first. Only a request with that error may be applied without a reply.
