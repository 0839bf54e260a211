# A repeated cutover skipped its checks

**Found by** an independent model tester of import and migration.

**Symptom.** After a cutover was killed behind its commit and the source restarted and took a write, the next cutover printed "KeelKV had every write".

**Cause.** In the final phase the cutover neither paused the source nor compared offsets.

**Fix.** A repeat reads the replication stream from each final checkpoint, and fails at any write or if that history is gone. It checks once before it pauses the source, so that a refusal changes nothing, and once afterwards. The slots that hold checkpoints now leave the migration last.

**Rejected.** Comparing offsets fails, because PINGs advance them. Storing the offsets in the control entry would need a new format, and its 4 KiB would limit the number of source shards.

**Tests.** `migration/repeated_cutover_skips_its_checks`, `test_repeated_cutover_ignores_messages`, `test_repeated_cutover_reports_a_later_write`.

**Cost.** One more round trip in the pause. A cutover that is killed in its last two round trips has no checkpoints left, so its repeat fails and advises `verify` and `detach`.
