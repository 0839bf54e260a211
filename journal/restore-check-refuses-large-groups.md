# The check of a restore refused a stream that the restore accepts

**Found by** an independent model tester of backup and restore.

**Symptom.** `restore --check` failed for a stream with 70 MiB of consumers.

**Cause.** It applied the limit of one record to a `RESTORE` that a cluster runs as a large command.

**Fix.** The check exempts such a `RESTORE`.

**Test.** `test_check_accepts_a_stream_whose_consumers_exceed_a_record`.

**Cost.** None.
