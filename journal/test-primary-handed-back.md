# The controller moved the primary that a test had chosen

**Found by** a run under AddressSanitizer on a loaded machine: `test_gateway_and_primary_of_different_releases_work_together[gateway]` timed out in its setup.

**Cause.** The restart of `data-a1` made `data-b1` the primary, so the test skipped its `failover` command. `data-a1` was still the preferred node, and the controller handed the shard back 10 s after its restart.

**Fix.** The system was right. The test always runs the command, which also changes the preferred node.

**Test.** With a pause of 12 s inserted after the command, the test failed before the fix, and passes with it.

**Cost.** None.
