# A lagging replica kept its worker in one iteration for minutes

**Found by** CI, in `test_checked_history_with_every_value_compressed` under AddressSanitizer.

**Symptom.** `cluster status` reported that a worker did not respond, for two minutes and until the node was killed. The worker logged nothing, and the node's other worker ran.

**Cause.** It was no deadlock. Stack traces showed the worker in the replay of its feeds, and two causes multiplied each other.

1. A worker polls its urgent streams, which include those of the log nodes, before each send to a client and after each background quantum. Nothing limited the time of those polls in one iteration.
   A lagging replica always has input there, and each status of a member makes it apply its queued feed data, up to 1 MiB. Timers, status reports and clients' input waited for all of it.
   The longest measured iteration took 75 s, in 31 polls. Released builds have this cause too, with shorter polls.
2. The injection point `store_compress_everything` scanned up to 4,096 keys after each commit of a primary, but after each record on a replica. With a sanitizer, a replica was then
   slower than its primary. It could not catch up, and one poll took up to 10 s. `keelkv` is compiled without that point.

**Fix.** An iteration stops polling the urgent streams once it has served them for 10 ms. With the injection point, a replica compresses the slots that a record has changed, and advances its pass by up to about 64 keys.
It therefore compresses each changed key before the next record, which the old scan did only if it reached the key. Keys that no record changes are compressed later than before.

**Attempts.** These are runs of the unchanged test with sanitizers, on 32 cores that other tests kept at a load average of 60 to 180.

| Change | Passed | Longest iteration | Outcome |
|---|---|---|---|
| None | 2 of 4 | 75 s | |
| The limit of 10 ms alone | 1 of 5 | 23 s | A single poll exceeded the 2 s after which a worker counts as stalled. |
| The limit, and a member's status overtakes queued feed data after 50 ms | 0 of 2 | 2.3 s | The restarted replica stayed loading. This change was left out: it reorders a shard's messages and slows a catch-up. |
| The limit and the scan of changed slots | 20 of 20 | 1.1 s | Chosen |

The first guess, an endless loop in the gateway, came from the worker's last log lines. Its forwarding connections were reset because the peers had timed out during earlier stalls.

**Tests.** `SlowUrgentInputTest`, whose iterations handled the input 22 and 82 times instead of twice, and `CompressionTest.EagerReplayCompressesEachChangedKeyAndScansFewOthers`.

**Cost.** After 10 ms of urgent input, a log node's answer waits for the next iteration. Throughput was not measured. A worker still applies a shard's queued feed data without a pause when a status arrives.
