# A failed upload kept its partial file in a directory archive

**Found by** an independent model tester of the operator's tools, by reading.

**Symptom.** An object that did not fit left a `.partial` file with all remaining space of the disk. No listing shows such files, so retention never deleted them.

**Cause.** `DirectoryStore::put_object` returned at the first error.

**Fix.** It deletes its temporary file after any failure. A killed process still leaves the files that it was writing, until the same name is written again.

**Test.** `DirectoryStoreTest.FailedPutLeavesNoTemporaryFile`.

**Cost.** None.
