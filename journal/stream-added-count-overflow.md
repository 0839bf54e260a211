# A stream's count of added entries overflowed and stopped restores

**Found by** an independent model tester of backups.

**Symptom.** After `XSETID ... ENTRIESADDED 9223372036854775807` and one `XADD`, `XINFO` showed a negative count, and every restore stopped at that stream.

**Cause.** The count is unsigned in the store and signed in commands. The importer passed it to `XSETID`.

**Fix.** The count saturates where it is read, which also covers existing archives and imported files.

**Tests.** `backup/stream_counter_overflow_stops_restore`.

**Cost.** None.
