# A restart before finalization took a multiple of `max_memory`

[version-floor.md](version-floor.md) supersedes the parts about writing for, or running beside, release 0.3, and removed or replaced their tests.

**Found by** an independent model tester of upgrades.

**Symptom.** In an upgraded cluster that was not finalized, a node with 62 MiB of compressed hashes with field deadlines took 565 MiB after a restart or a rollback, at a limit of 200 MiB.

**Cause.** Such hashes were compressed in memory from cluster version 2 on, but a snapshot holds them expanded below version 3.

**Fix.** They are compressed only from version 3 on, so until then they need the memory that they needed in release 0.3.

**Test.** `memory/restart_before_finalization_exceeds_max_memory`.
