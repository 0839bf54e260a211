# A cutover kept the source paused beyond its timeout

**Found by** an independent model tester of import and migration.

**Symptom.** With one silent KeelKV site the pause took twice `--timeout`. With KeelKV unreachable, the cutover failed and left the source paused for 24 hours.

**Cause.** Each request had its own timeout, so the rollback ran after the lock had expired, and could not take it again.

**Fix.** One deadline bounds every request between the first pause and the commit. The rollback then runs while the lock is certainly held. `CLIENT UNPAUSE` follows the pause on the same connection: an independent model tester showed that on a new one it overtook a delayed pause.

**Tests.** `migration/late_pause_follows_rollback`, `migration/cutover_pause_exceeds_timeout`, `migration/failed_cutover_leaves_source_paused`.

**Cost.** None. If the commit itself gets no answer, its outcome is unknown, so the source stays paused and the error says so.
