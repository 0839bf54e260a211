# `CLUSTERSCAN` passed loading slots

**Found by** a model tester.

**Symptom.** During a live migration, a scan ended without an error and with 1,000 of 2,000 keys.

**Cause.** The check for incomplete slots covers a command's keys, here only the cursor's slot. One page continues through later slots.

**Fix.** The page checks each slot that it enters, and gets `LOADING` like `SCAN`. It costs one lookup for each slot during a migration.

**Test.** `migration/clusterscan_passes_loading_slots`.
