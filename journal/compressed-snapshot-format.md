# Snapshots of 0.3.0 with compressed values did not load

**Found by** a review of the format documents against release 0.3.0, before the change was released.

**Symptom.** A node could not load a snapshot in which 0.3.0 had stored a compressed value, and 0.3.0 could not load a newer one. Compression is on by default, so an upgrade, a rollback and the restore of an old archive all failed.

**Cause.** The header of a compressed block gained the key's uncompressed memory and its field deadlines, but the effect kept opcode 20. The fixtures ended at 0.2.0, which has no compression, so no test noticed.

**Fix.** Opcode 20 has the released block again. The new block has opcode 22, which a snapshot uses from cluster version 3 on. Below that version, the writer converts each header, and writes a hash with field deadlines uncompressed. The loader converts headers of opcode 20. Both conversions carry the block's digest over, so a damaged block still fails verification.

**Rejected.** Keeping only the released block, and measuring each value while it loads: a block can arrive before its dictionary, so the loader cannot decompress it.

**Tests.** `CompressionTest.SnapshotOfClusterVersion2HasOnlyItsEffects`, `test_previous_release_loads_compressed_snapshots_until_finalization`, and the fixture `tests/released_formats/0.3.0.tar.xz`, which 0.3.0 wrote.

**Cost.** One more opcode. A value that was loaded from opcode 20 reports its serialized size as its uncompressed memory, as in 0.3.0, until it is compressed again.
