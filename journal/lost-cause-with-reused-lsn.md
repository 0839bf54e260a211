# Bug: after a forced recovery, a restore had writes that followed its time

| | |
|---|---|
| Symptom | A forced recovery lost one shard's parts of 20 transactions. A restore then had 31 keys that were written after `--time`, without a warning, and refused earlier times. |
| Found by | A model tester, before any release |
| Cause | The other shard kept causes with the lost LSNs, which later records reused. A cause counted as lost only beyond the end of the archive, so the cut moved forward to an unrelated record. |
| Fix | A cause is also lost if its entry has an epoch after a forced recovery, and is over a second later than the dependent record. A snapshot has only the highest cause, which then hides the real ones, so the cut keeps all entries up to 250 ms after the snapshot's time. |
| Options | Timestamps alone would split a transaction after any wrong clock, so the rule needs the epoch too. An epoch in each cause would be exact, but changes the locks, the decisions and the messages of moves. |
| Limit | On a shard that has had a forced recovery, an unmarked clock error of over a second makes a real cause look lost. The restore then warns. |
| Tests | `backup/lost_cause_restores_later_writes`, and `RecordThatReusesTheLsnOfALostCauseIsNoCause` with `bug_restore_takes_reused_lsn` |
