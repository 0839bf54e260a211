# Sanitizers, fuzzers and a review of the code of 0.3.0

## Problem

About 25,000 lines were added after 0.2.0, including several threads and parsers. No sanitizer had run on them, and no fuzzer reached the parsers.

## A forwarded request could stop every copy of a shard

A gateway resent a request up to three times. If the request crashed its primary, it therefore crashed all three copies.
A test in which each node kills itself when it replays a token showed that: no data node was left.

| Option | Result |
|---|---|
| Resend only once | Rejected. A lossy link to one site ends the stream several times, so one failure would give errors. |
| Count only the ends that the primary did not announce | Rejected for the same reason. |
| Count changes of the term | Rejected. A failover and the handover that follows it are two terms. |
| Count the different nodes that stopped without closing the stream | Chosen. The copies are in different sites, so one failure stops only one of them. |

After the second such node, the gateway waits for the next fence and answers `CLUSTERDOWN`. Two copies can still crash, because the first
crash cannot be told from an ordinary failure. The third keeps serving. Other requests that were on both nodes get the error too.

The existing counter of resends would not do, because each reply resets it. An innocent request before the fatal one would have earned it another attempt.
The gateway records a sequence number instead. A report that a command is blocked clears it, so a `BLPOP` survives any number of failovers.

## `TOKENDEL` could truncate the entry of a migration

A migration keeps its entries in the token table, and reads a 32-byte header from them without a check. Clients cannot write during a migration,
but `MIGRATION LOAD` accepts any write with keys, including `TOKENDEL ... INVALIDATE`. That left 10 bytes, and the next `MIGRATION READ` crashed the node.
Reading found it. The two features were written at the same time, and no test combined them. `TOKENDEL` now ignores every entry that is not a token.

## Sanitizers

ThreadSanitizer found no race in KeelKV's code, and ASan and UBSan found nothing.

ThreadSanitizer did report two concurrent TLS handshakes, in `ASN1_STRING_cmp`. OpenSSL decodes the extensions of a trusted certificate at its first use,
and publishes them with an atomic flag in uninstrumented code, so the report is false. A suppression would also hide real races in that function.
The context instead decodes them when it loads.

One seed of the store's history test failed only in the ASan build, with 64 GiB of token memory in an empty database. The test changes values in a token table
in place, which that statistic does not follow, and an emptied table kept the remainder. An emptied table now resets it. No command changes a token in place.

A cluster under ThreadSanitizer needs several cores: twelve at once raised the load of a busy 32-core machine to 290. These tests were tried and are not in its list.
None of them produced a report, and their limits are unchanged.

| Test | Reason |
|---|---|
| The random faults with only direct clients | They passed, but took up to 292 s. Those with site clients include direct ones. |
| A migration through a site address | The import applied about 1,800 writes per second, and had not caught up with its source when the test failed. |
| The checked history with every value compressed | It was stopped after several minutes. It takes 31 s under ASan, and runs there. |
| Crashes at each step of a large command | It failed at that load, where a restarted replica needed a minute to catch up. |
| Three tests of the memory budget | They failed at that load. The budget relies on resident memory and jemalloc's counters, which a sanitizer build lacks. |

Three of them were tried again at a load of about 90. The crashes of a large command and the migration still failed, after 152 s and 98 s, and the compressed history was stopped after 150 s.
In a third run, at a load of 55 to 115, the compressed history passed in 208 s. The other two timed out as before, waiting for a replica and for the import. None produced a report.

The checker of a slot's keys covers forks and slow replay instead, because its low thresholds send small values along those paths.

## Fuzzers

| Target | Input | Executions |
|---|---|---|
| `forwarding_fuzzer` | Frames to a primary and to a gateway with a pipeline in flight, and receipts | 86,000 |
| `record_fuzzer` | Record groups, receipts, fences and effects | 538,000 |
| `compression_fuzzer` | Dictionaries, blocks and serialized containers | 1,460,000 |
| `reservation_fuzzer` | Reservation messages, with a check of the ledger's total | 558,000 |
| `replication_stream_fuzzer` | A source's stream, and the stored state of a migration | 958,000 |
| `migration_command_fuzzer` | `MIGRATION` and its nested commands | 73,000 |

Each ran for 80 to 225 s on one core. The last two had a dictionary of the commands' keywords, and the last one had 14 seed inputs.
They found no fault in the product, which says little about the two slow targets. They found two in the test connection, which mishandled empty
and quoted inline requests.

## Review

The forwarding, compression, budget and client tracking code, the asynchronous journal writer, and the commands and the stream follower of a migration
were read for lifetimes, bounds and decoded sizes. That found only the faults above. Fences, receipts, compression, reservations, scoped tokens and migration entries
are each written only from cluster version 2 on.
