# A live migration lost data if the source's clock had an offset

**Symptom.** With the source's clock 5 s ahead, the write of [copied-expired-field.md](copied-expired-field.md) was lost again, and the cutover succeeded.
With the source's clock behind, every key whose remaining lifetime was below the offset expired at the cutover.

**Cause.** The node compared the source's field deadlines with its own clock plus 1 s. Nothing compared the two clocks.

| Option for `COPY` | Result |
|---|---|
| A larger margin | Moves the limit, and reloads for every hash whose fields expire within it |
| Reload for any field deadline | Needs no clock, but an application that regularly copies such a hash can never be migrated |
| `TIME` on the source | The documented user of the source lacks that permission |
| **`server_time_usec` of `INFO`, read after the command has arrived** | An upper bound of the execution time for any offset |

**Fix.** The import appends `SOURCETIME` and that bound to each `COPY`; only a replicated command accepts it. The bound never falls below an earlier reading plus the elapsed time, which covers a clock that steps back.
There is no bound for a command that precedes the connection, because a former primary may have executed it, nor if the primary does not answer. Any field deadline then causes a reload.

The cutover refuses clocks that differ by over 1 s. Shifting the deadlines by the offset was rejected: it is wrong for every deadline that an application gave as an absolute time.

`SORT ... STORE` with a pattern that names a hash field had the same fault, without any offset: 9 of 10 lists kept a field that Valkey had hidden. It gets the same option and check (`migration/migrated_sort_stores_expired_field`).

**Test.** `migration/source_clock_offset_loses_data`.

**Cost.** At most one `INFO` for each batch with a `COPY`, and three requests before the pause of a cutover. A clock that steps forward by over 1 s and back again between two readings is not detected.

## A revived field

**Symptom.** After a cutover, KeelKV served hash fields for which the source had answered -2. An independent model tester found 2 to 12 in each of 3 runs.

**Cause.** Valkey 9.1 and Redis 8.8 replicate `HPERSIST` with all its fields, also those that had expired, and Valkey does so for `HEXPIRE` too. KeelKV then changes the expired field's deadline.
The source's later `HDEL` repairs that, unless the cutover's pause stops it.

Only the last option was built.

| Option | Result |
|---|---|
| `SOURCETIME` and a reload, as for `COPY` | After a load the import lags, so every refresh of a lifetime shorter than the lag is ambiguous, and causes the next load. An application with sliding lifetimes could never be migrated. |
| Remember the keys of such commands for some seconds, and compare them with the source during the pause | The pause grows with the write rate, a backlog of expiry can outlast any period, and the cutover is another process than the import. |
| Read the hashes with `DUMP`, which the documented user may run | Each refresh of two fields would serialize the whole hash on the source. |
| **The import asks the source for the named fields, continuously** | Needs no clock and no reload, but one more permission. |

**Fix.** `ExpiredFieldCheck` collects the fields of such commands, sends `HPEXPIRETIME` for them, and then reads the source's offset. Once the import has reached that offset,
it gives each missing field a deadline in the past. A field that the stream has named meanwhile is asked for again, and `RENAME` and `COPY` pass the fields to their destination.
Deleting the field would be wrong: with its last field, the key would lose its own deadline earlier than on the source.
The check precedes each checkpoint. A paused source has no later write, so the checkpoint for which a cutover waits leaves no field unchecked.
If the source does not answer, the writes that have arrived are still applied, without a checkpoint.

**Tests.** `migration/cutover_revives_expired_field`, `test_sliding_lifetimes_revive_no_expired_field`, which turns the source's active expiry off, and `test_import_names_the_permission_for_field_deadlines`.

**Cost.** At most one pipeline with an `HPEXPIRETIME` for each such key, and one `INFO`, for each batch. The effect on the import's throughput was not measured. Other workloads send nothing.
The source's user needs `+hpexpiretime`; without it the import stops and prints the rules.

## Commands that name an expired field

An independent model tester found three more cases, which release 0.4.0 has too. In about 364,000 random hash commands they were the only differences.

| Case | Keys that differ | The source's own replica | Fix |
|---|---|---|---|
| `HSETEX KEEPTTL` on Valkey, or `FNX` on Redis 8, names the only field, which has expired. The key loses its deadline, probably because the stream deletes the field first. | 19 of 20 | Differs too | Ask the source for `PEXPIRETIME` after an `HSETEX` that follows an `HDEL` of its key |
| `SORT ... STORE` reads a field that `HPERSIST` has revived, before its repair | 20 of 20 | Differs too | Reload if the slot has an unchecked field of that name |
| On Redis 8, `HPEXPIRE XX` follows such an `HPERSIST`, and finds no deadline | 18 of 20 | Is right | Apply the deadline that the check already reads, and also check one field with a condition |

The unchecked fields are only in memory. A restart of the import, or more than 64 MiB of them, dropped them silently. A checkpoint now says whether it has any, and another follower then loads the shard again.
So does an import that exceeds the limit, which is now 512 MiB.

| Rejected without building it | Why |
|---|---|
| Store the checkpoint that precedes the oldest unchecked field | A field that is written in every round would hold it back for good. |
| At the limit, expire the missing fields early | A later `RENAME` makes a live field look missing. |
| Ask for the key's deadline after any write that follows an `HDEL` | Sources before Redis 7.0 lack `PEXPIRETIME`, and only `HSETEX` has differed. |

**Tests.** `migration/migrated_hsetex_loses_key_deadline`, `migration/migrated_commands_read_revived_field` and `test_import_that_crashes_with_an_unchecked_field_revives_none`.

An independent model tester then found that Valkey 9 keeps an expired field in an `HDEL` of several, and with it the key's deadline, but replicates the deletion of all. 9 of 10 keys lost their deadline, and a following `RENAME` ended the import.
The import now asks such a source for the key's deadline after each `HDEL` of several fields, and reloads after a `RENAME` of a missing key. `migration/deletion_names_expired_field` is the test.
That attempt is incomplete. If the new field follows 30 ms later, the answer arrives while the key is absent on the target, and 3 of 5 keys still lost their deadline.
Remembering each such key until its next write would need memory for every hash with a deadline. Asking whether the source's hash has a live field needs a further right there. Neither was built.
The import instead asks the target whether the key exists when it applies the answer. Only a key that the source has and the target lacks is remembered, and checked again after its next write.
The source replicates the deletion of the expired field, so that write always comes. It costs one read on the target for each checked key. `migration/late_write_follows_deletion_of_expired_field` is the test.

**Cost.** Each checked key gets another write for each distinct deadline. Under a steady load of such commands, a restart of the import or a failover of the source can load the shard again.
An application that keeps sorting by fields whose lifetimes it refreshes together can keep the import reloading, and so from a cutover.
