# One decoder of records, and one reader of committed changes

**Problem.** Seven readers removed the digest prefix and the receipt by hand, and then compared the first byte. A new record type would have needed an edit in each, and would have counted as effects wherever that was forgotten.
The only code that found changes without a database was in the backup, above the server.

**Design.** `decode_record()` returns the prefix, the receipt and a variant of the body, all as views. It decodes no payload, because a replica calls it twice for each record and most readers skip most types.
`log::CommittedReader` fetches the committed entries, and `shard::ChangeReader` turns their records into effects of served slots. The two adoptions of a removed shard's log stay in the backup, because they can expose uncommitted entries.

| Option for a record group | Result |
|---|---|
| Report its fragments at once, and the outcome later | Needs no memory, but every consumer must undo an abort |
| **Keep its compressed fragments until the commit** | Only committed changes appear. A consumer declines the groups that it does not need. |

**Tests.** `RecordTest` and `ChangeReaderTest`. The tests of the replicas, the history and the restore are unchanged.

**Cost.** A loop that only unwraps records, half of them with receipts, takes 2.4 ns for each against 2.3 ns before (best of three runs). The whole replay was not timed.
`backup history` and a repair hold the compressed fragments of one selected large command.
