# node-redis fails a request to a shard that is being removed (open)

**Found by** repeated runs of `test_resharding_returns_no_error` on a busy machine. It failed once, and then passed 48 runs.

**Symptom.** One increment failed with `Disconnects client`.

**Probable cause.** After a `MOVED`, node-redis fetches the topology and destroys its connections to unlisted nodes, with the requests on them.
A shard leaves the topology with its last slot, and another request can be on its way to it at that moment.

**Not tried.** Listing the drained shard with an [empty range](early-listed-slot.md) until its clients have left. The client would then keep a primary whose port soon closes, which may stall its commands without keys.
By its source, node-redis 6.4 refreshes the topology only 5 s after such a port has closed, and then fails the commands that it has queued for it.

**Failed reproduction.** The test's steps ran 24 times while the client and the data nodes were stopped at random for up to 30, 60 or 150 ms. None got `Disconnects client`.
One of the 8 runs with the longest stalls failed increments of two counters with `Too many Cluster redirections` while the cluster grew. Its cause was not traced.
