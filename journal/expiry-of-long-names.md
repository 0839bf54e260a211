# Expiry of long names stopped every data node

**Found by** an independent model tester of the data store.

**Symptom.** 140 keys or hash fields with names of 1 MiB and one deadline aborted the primary, then each successor, and all of them again after a restart.

**Cause.** A sweep limited its deletions by count only. Each deletion logs a name, so one record exceeded the log's limit of 132 MiB.
The 64 deletions that a read may make had the same fault, and gave that read the error for a record above 64 MiB.

**Fix.** A sweep ends once it has logged 128 KiB, and registers the deadlines of the keys that it leaves. A request deletes at most 128 KiB of names that it
did not ask for, and hides the rest behind the watermark. One deletion holds at most a key name and a field name, which always fit.

**Tests.** `tests/regression/store/expiry_of_long_names_crashes_every_data_node.py`, `ExpiryTest.LongNamesAreDeletedInBoundedRecords`.

**Cost.** Keys with long names take more records to delete.
