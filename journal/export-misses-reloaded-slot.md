# An export missed a slot that a live migration reloaded meanwhile

**Found by** an independent model tester of the tools.

**Symptom.** The source moved a slot during an export, so the import deleted its keys and loaded them again. The file lacked a key that the source had throughout, and the tool exited with 0.

**Cause.** The tool checks the slots with `EXISTS` only before and after the scan. In between, `SCAN` passed an incomplete slot without an error.

**Fix.** A `SCAN` that reaches an incomplete slot gets `LOADING`, as a read of its keys does. The same cursor continues after the load. That also covers `migration verify` and the scans of applications.

**Options that lost.** Comparing the slots' origins before and after the export needs `+migration` for its user. Counting reloads in the cursor misses one that begins before the first page and ends after the last.

**Test.** `migration/scan_passes_incomplete_slot`.

**Cost.** `SCAN` cannot list a partial copy. During a migration, it looks up one entry for each slot that it passes.
