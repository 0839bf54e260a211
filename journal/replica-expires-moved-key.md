# A replica expired a key that the new owner had renewed

Found by an independent model tester of recorded histories.

**Symptom.** A route failed just after the target of a move had taken its slots. A client removed a key's deadline there, and a replica of the
still frozen source later answered nil for it, a state that was never committed.

**Cause.** Replicas answer for frozen slots. The source's primary kept raising the expiry watermark for its other slots, and a replica hides every deadline below it.

**Fix.** While its shard has frozen slots, a replica does not use the watermark. A read that meets a passed deadline, of a key or a hash field, waits
for the log and is redirected after 250 ms. `SCAN`, `KEYS` and `DBSIZE` use the same time bounds. Refusing all reads of frozen slots was rejected, because replicas count them.

**Cost.** During a freeze, such a read of another slot waits for the key's deletion instead of the watermark.

**Tests.** `test_replica_expires_no_key_of_a_frozen_slot`, and `tests/regression/topology/replica_expires_key_renewed_after_slot_move.py`.
