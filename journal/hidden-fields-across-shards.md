# Bug: a transaction across shards on a hash with expired fields lost its write, or kept its lock for ever

| | |
|---|---|
| Symptom | A script deleted the last live field of another shard's hash, and created the key again. As a hash, it kept the old deadline, and so vanished later. As a list, its `RELEASE` failed for ever, and the archive could not be restored. |
| Found by | A model tester, before any release |
| Cause | An export omits expired fields, of which the owner deletes at most 64 at once. The home logged `DeleteField` for the last field, which deletes the key only if no hidden field remains. |
| Fix | The deletion of an imported hash's last field is `DeleteKey`, as for a local hash with hidden fields. Every command deletes fields through that function. |
| Rejected | Waiting in `PREPARE` for the sweep takes as long as the hash has expired fields. |
| Tests | `HomeTest.RemovalOfTheLastExportedFieldDeletesTheKey`, `store/expired_fields_keep_lock_for_ever` |
| Cost | One test of a flag for each deleted field |
