# A slot read as empty until its snapshot began

**Found by** a model tester.

**Symptom.** One source shard was loaded, and another had yet to send its snapshot, which Valkey delays by 5 s. `GET` returned nil, `export` exited with 0 and 1,000 of 2,000 keys, and the backup listed that time as restorable.

**Cause.** A slot without an origin counts as complete, and got its first origin only when the snapshot arrived.

**Fix.** Before it enters the phase `kFollowing`, the import gives every slot an incomplete origin of generation 0. The tools read that as no origin, so the first load still needs no check of its snapshot.
An abort in that phase lifts `LOADING` before it unlocks any slot.

`BEGIN` could have stored the origin without further requests. But other shards still accept writes then, and redis-py resends a whole pipeline after `LOADING`.

**Cost.** Two more requests for each slot at the start. A migration that release 0.5 has begun keeps the gap.

**Tests.** `migration/slot_reads_as_empty_before_snapshot`, and in `make soak` `migration/migration_answers_nil_before_snapshot`, whose export fails only after 60 s.
