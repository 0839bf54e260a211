# A test's machine image took another node's restart proof

**Found by** a model tester, who traced a failure of `test_copy_with_later_commit_blocks_election` in 1 of 80 runs. It is a bug of the tests.

**Symptom.** The restored log node started as damaged, with "the disk ends at record 23, but record 127 was synced", so `status` never named the missing commit.

**Cause.** The harness took the first restart proof in `/proc/PID/maps`. A log node maps every other proof of the machine for a moment when it learns its cluster's ID, 0.15 to 1 s after `local up`.
The foreign proof was first in 7 of 7 samples. The harness then saved, truncated and overwrote the proof of another node, possibly of another test's cluster.

**Fix.** `find_shared_memory_path` reads the mappings until they name exactly one object, and `restore_shared_memory` writes in place. They replace six copies of the expression.
