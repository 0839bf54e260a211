# Import and export

## Problem

Users arrive with RDB files, and must be able to leave with one. A file can hold a 40-million-member sorted set,
while one command must fit in a 64 MiB log record and should not stall a worker.

## Choices

**Through the client protocol, not by writing snapshots.** Writing snapshots directly would be faster, but works
only for a new cluster and is a second way for data to enter the log. As a client, the importer gets routing, ACLs,
the memory limit and durability for free, and point-in-time restore reuses it.

**Two passes.** An RDB checksum is at the end of the file. Decoding everything first doubles the decoding work,
and guarantees that a damaged file or a module type changes nothing.

**Large values.** `RESTORE ... REPLACE ABSTTL` is idempotent, so small keys are simply resent after a failover.
`RPUSH`, `APPEND` and `XADD` are not. Deleting the key and starting again was rejected, because a command from the
abandoned connection can still arrive after the deletion. Each attempt builds the value under a new temporary key
and renames it. A large stream starts as a `RESTORE` of its groups alone: rebuilding them with `XCLAIM` would lose
consumers' times and the pending entries whose stream entry was deleted.

**Export scans the primaries.** It is not a point in time, and one `DUMP` of a huge key stalls its worker. Exporting
from a snapshot would fix both, but needs access to the log nodes. It was not built.

## Faults found

- The file writer formatted its header from a member that was declared later, and so not yet initialized. The
  header was sometimes too long. The round trip with Valkey passed, presumably because that memory was
  zero; loading an export into Redis 8.8 failed. A unit test now covers the writer in both dialects.
- A stream node shares field names between its entries, so a payload of n bytes can describe n^2 bytes. The decoder
  charges what it expands against a limit, as it does for LZF.

## Checks

- Files of Redis 7.0 and Valkey 9.1 are imported and compared in `tests/integration/test_import_export.py`. The same
  comparison was run once in both directions with Redis 8.8 (RDB 14).
- The files of old encodings among Valkey's test assets (ziplist, zipmap, quicklist) decode.
- `tests/fuzz/rdb_fuzzer.cc` ran 956,764 inputs in five minutes under ASan and UBSan, from real payloads, with no finding.
- One run on a shared machine at load 50, three shards: 2 million strings of 100 bytes import in 10.2 s and export
  in 7.6 s. A sorted set of 10 million members imports in 23.8 s.

## Files that were refused, and files that crashed a server

An outside check found four faults. The round-trip test had missed them because its one element of a boundary size was in a
list, where Valkey stores it outside a listpack, and because no server that we can install writes hash templates.

**Listpack trailers.** An element of 16,383 bytes (a string of 16,378) ends with `00 ff ff` in most releases, and with
`7f ff` in Valkey 8.0.8 and 9.1.0 to 9.1.2 and Redis 8.8.0 to 8.10.3, according to their tags. The first byte tells the forms apart, so
reading both is easy. Writing is not:

| Option | Result |
|---|---|
| Avoid the size | Impossible. A string above 4,095 bytes has one encoding, and a stream has no form without listpacks. |
| A trailer that is valid in both forms | Impossible. Both readers decode it backward, and need `00` and `7f` in the same byte. |
| Refuse the export | Safe, but one value of an unlucky size blocks a migration. |
| **The short form, with a higher RDB version** | Valkey 9.1 and Redis 8.8 load it, and earlier servers refuse it instead of crashing. Only Valkey 9.0, which shares version 80, cannot be excluded. |

**Hash templates.** I wrote the reader from the comments of Redis's writer, with unit tests from the same understanding, and they
passed. Three of librdb's test files then failed: a self-contained template hash has the template's identifier in front of its
values too. All its valid template files now load. Three that it calls corrupt (unsorted names, a huge identifier) load as well,
because they are unambiguous.

**Field deadlines** from 2^48 ms stop Redis at startup, so `--format redis` now fails with the key and the field. Clamping would
have changed data silently.
