# Dictionaries kept fragments of deleted values

**Found by** a model's review of the manual.

**Symptom.** After every key with a secret had been deleted, each new snapshot still held the secret in a compression dictionary, without a time limit.

**Cause.** A dictionary lived as long as any key was compressed with it, and an idle key was never compressed again.

**Fix.** A dictionary expires 7 days after its first sample. That time is in the ID field of zstd's header, which the frames do not use, so it survives snapshots and release 0.3 reads it.
The compressor's passes compress the keys of an expired dictionary again, without expanding them in the table. The old dictionary stays in use until those keys have trained its successor, for an hour at most.

| Rejected without building it | Reason |
|---|---|
| Replace a dictionary when one of its sampled keys changes | Any steady load would recompress all data constantly. |
| Train only on fragments that many keys share | All of those keys can be deleted too, and existing dictionaries would stay. |

**What remains.** A fragment stays for up to 7 days, and longer on a node above 92% of `max_memory`, where no block may grow.

**Tests.** `test_deleted_value_leaves_the_dictionaries` and `CompressionTest.ExpiredDictionaryIsReplacedWithoutLosingAWriteOrTheGain`.

**Cost.** Each copy decompresses and compresses its idle data once a week, and once after the upgrade from 0.3, as background work.
