# Finalization locked out the backup of a second archive

**Found by** an independent model tester of the operator's tools.

**Symptom.** One archive's backup was upgraded, and another ran release 0.3. `finalize-upgrade` succeeded, and the second archive stopped growing.

**Cause.** Every backup has the same peer name, so an upgraded one erased the record of the old one.

**Fix.** That record only expires, after the minute that the manual states.

**Tests.** `test_finalization_needs_every_process_and_then_refuses_old_ones`.

**Cost.** Finalization always waits for that minute.
