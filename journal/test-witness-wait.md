# A test waited for a health that its scenario does not need

**Found by** a run of the test suite on a loaded machine: `test_copy_with_later_commit_blocks_election[former_primary]` timed out in its setup.

**Cause.** The setup pauses `log-b1` to copy its disk, while site c is down. The copy took 1.6 s, so the connections timed out and the primary was elected again. After that, it reported the returning `log-c1` as
`recovering`. The test took only `voting` as the sign that the copy had reached that member. An earlier failure with a [frozen disk](disk-stalls-in-tests.md) had the same symptom, and tmpfs did not remove it.

**Fix.** The setup accepts both values, since each needs the member's answer to that copy. The checks of the blocked election and of the counter are unchanged.

**Test.** With the pause extended by 1.2 to 2.2 s, that case failed in both of two runs before the fix, and passed 30 runs in a row with it.

**Cost.** None.
