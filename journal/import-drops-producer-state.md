# An import dropped the IDMP state of a stream

**Found by** a model review of the documented limits.

**Symptom.** A producer's resend added a second entry after a stream had moved from Redis 8 to KeelKV and back, within the stream's `IDMP-DURATION`. The import had exit status 0.

**Cause.** KeelKV, like Valkey, has no idempotent producers, and skipped their state. A first change only added a warning.

**Fix.** State that has not expired is refused: by a file import before its first write, by a live migration in its snapshot and in each `XADD`, `XIDMPRECORD` or `RESTORE`, and by `RESTORE` itself. An independent model reviewer found `XIDMPRECORD` missing from the first version.
The source keeps everything. Its producers have to stop using `IDMP` before they move anyway, because KeelKV refuses that option. `--drop-producer-state` gives the old behavior.

**Not built.** Keeping the state needs new stream records, and an export in Redis's own RDB version.

**Test.** `migration/import_drops_producer_state`. As an expected failure it required the state to survive the round trip; it now requires each refusal. The differential test of migrations passes the option, and has the same commands.

**Cost.** Release 0.3 accepted such streams. An import now needs the option, or a wait of `IDMP-DURATION` after the last such write.
