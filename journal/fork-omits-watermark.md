# A large command expired one of two keys on replicas

**Found by** a model review of an [earlier fix](random-thresholds.md#two-faults-in-204000-seeds).

**Symptom.** A large `MULTI` block deleted a key with `PEXPIREAT`. A pipelined script on a replica then saw that deletion, and also a key with the same deadline, in 14 of 15 rounds.

**Cause.** The pipeline shared a clock sample from before the deadline, and a fork cannot write the expiry watermark.

**Fix.** The group's commit record raises the watermark if the fork has treated a later deadline as passed. That record could already hold effects, so the format is unchanged.

**Tests.** `store/large_block_expires_one_of_two_keys` and `ForkExpiryTest`.

**Cost.** One more effect in such a record.
