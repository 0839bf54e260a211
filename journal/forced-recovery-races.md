# A forced recovery raced with an election and with a late sync mark

**Found by** two failures of `test_lost_commits.py` in CI. On a loaded machine, the first test then failed in 3 of 60 runs, in two further ways. None lost a write.

| Symptom | Cause | Fix |
|---|---|---|
| `force-recover` failed with "shard system has a primary, and needs no recovery", and left the other shard down | The system shard had lost nothing, and [its witness](durable-witness.md) let it elect between the tool's status and its request | After a refusal the tool reads the status again, and continues if the shard has a primary |
| The system shard lost its primary 1.2 s after its recovery, and needed a second one | Only shard 0's witness had a sync mark beyond the reverted journal. That copy starts after the system shard's recovery, so the member turned out to be damaged when it was one of only two. | A journal serves all shards, so each copy now sends the highest mark that any record of its node has for that incarnation |
| The test waited in vain for the system shard to need a recovery | The same election as in the first row. The test assumed data nodes without a memory, as before the witness. | It wipes the data nodes, which restores its stated scenario |
| The test waited in vain for the report of a missing commit | A member stores the commit LSN with the next append, or after 100 to 200 ms without one. The image was younger, so the committed map had shard 0 as not yet created, and no copy started. | The fixture first appends a record to the system shard |

**Tests.** `test_forced_recovery_accepts_shard_that_has_just_elected_a_primary` holds the request in a proxy until the members are back, and `RecordHasHighestSyncMarkOfAllShardsForItsIncarnation` checks the marks.

**The last row did not recur in 690 runs,** under load, random pauses, real disks, real-time priority and varied times of the image. The guesses were a stale status, an unsynced state at `SIGTERM` and a replica that lags, and all were wrong.
It also needs the system shard's copy to reach the returning member later than shard 0's does. Killing every node directly after the start showed the outdated map in 7 of 24 runs, and in none of 24 with the further record.
That matches the symptom, but the CI run kept no status that could prove it.

**What remains.** If only a data node of the lost site has the later mark, its return can still reveal the revert while its own member is being refilled. The shard then has two damaged members, and `status` asks for another forced recovery. [late-sync-mark.md](late-sync-mark.md) fixes that.

**Cost.** A copy's start reads every record of the witness once.
