# Dictionaries kept fragments of deleted values

**Found by** a model's review of the manual.

**Symptom.** After every key with a secret had been deleted, each new snapshot still held the secret in a compression dictionary, without a time limit.

**Cause.** A dictionary lived as long as any key was compressed with it, and an idle key was never compressed again.

**Fix.** A dictionary expires 7 days after its first sample. That time is in the ID field of zstd's header, which the frames do not use, so it survives snapshots and release 0.3 reads it.
The compressor's passes compress the keys of an expired dictionary again, without expanding them in the table. Each expired dictionary gets a successor that is trained on its own keys, and the total growth is bounded.

**A wrong first version** used the current dictionary of the key's pattern, and accepted any result. An independent model tester gave one pattern five generations of templates: after the upgrade from 0.3,
an idle shard grew from 23 to 129 MB, and writes got `OOM`. `CompressionTest.EachDictionaryOfAPatternGetsItsOwnSuccessor` has that case.

| Rejected without building it | Reason |
|---|---|
| Replace a dictionary when one of its sampled keys changes | Any steady load would recompress all data constantly. |
| Train only on fragments that many keys share | All of those keys can be deleted too, and existing dictionaries would stay. |

**What remains.** A fragment stays for up to 7 days, plus the time of the replacement. It stays longer above 92% of `max_memory`, or if the successor compresses much worse.
A key that is compressed with a dictionary needs its bytes, so a deletion could remove them at once only by compressing all those keys again. The log and the archive keep whole deleted values too,
and no document promises their erasure. [The manual](../docs/operators/compression.md) states the limit.

**Tests.** `test_deleted_value_leaves_the_dictionaries` and `CompressionTest.ExpiredDictionaryIsReplacedWithoutLosingAWriteOrTheGain`.

**Cost.** Each copy decompresses and compresses its idle data once a week, and once after the upgrade from 0.3, as background work.
