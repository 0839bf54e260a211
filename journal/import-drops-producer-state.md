# An import drops the IDMP state of a stream

**Found by** a model review of the documented limits. This bug is open.

**Symptom.** A producer's resend adds a second entry after a stream has moved from Redis 8 to KeelKV and back, within the stream's `IDMP-DURATION`. On KeelKV itself, `XADD ... IDMP` gets an error and adds nothing.

**Cause.** KeelKV, like Valkey, has no idempotent producers, and skips their state.

**Change.** `import` now warns, for files, snapshots and replicated writes. `RESTORE` has no reply for that.

**Why it stays.** Neither remedy was built. Refusing such a stream would break imports that the manual of release 0.3 describes as working, and would stop a live migration at each `IDMP` write. Keeping the state is a new feature: it needs new stream records, and an export in Redis's own RDB version.

**Test.** `migration/import_drops_producer_state` is an expected failure. It also requires the warning, and the refusal of the resend.
