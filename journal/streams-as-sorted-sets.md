# Streams as sorted sets

## Problem

A stream has six kinds of state: entries, metadata, groups, consumers and two indexes of pending entries. Each
would need its own effects, undo records, digest terms and incremental snapshot code. That is the code in which
a mistake loses data, and streams are not part of the main workload.

## Options

| Option | For | Against |
|---|---|---|
| Blocks of entries that share field names, with maps for groups, as in Valkey (not built) | Less memory per entry | About ten more effect types, each with an inverse and a snapshot rule |
| **Records in a sorted set** | No new effect. Lengths, pending counts and trim positions are differences of ranks. | Field names repeat in every entry, and the member index (10 bytes per record) is never used for lookups. |

## Measurements

`bench/command_families.py --seconds 0.3 stream`, the primary's CPU time per command in us, on a shared machine.

| Command | KeelKV, first version | KeelKV | Valkey, in the two runs |
|---|---|---|---|
| `XADD`, two data sets | 4.09 and 3.57 | 3.65 and 2.26 | 2.77 and 2.40; 2.52 and 2.05 |
| `XADD MAXLEN 100` | 5.74 and 5.26 | 4.65 and 4.15 | 6.92 and 9.53; 8.23 and 9.60 |
| `XRANGE COUNT 10` | 1.89 and 2.08 | | 6.81 and 8.79 |

The second version reads the last ID without a descent and appends directly to the last leaf. `XADD` remains
slower than Valkey's. It builds a log record and an undo record, updates the digest, and inserts into the member
index, which is a cache miss in a long stream.

## Mistakes

- Members of a sorted set are unique across scores. The first draft used the score alone as the record's kind,
  so equal bytes of two kinds would have replaced each other. Each record now ends with its kind.
- `XINFO STREAM` reported 0 for `radix-tree-keys`. Valkey's suite adds entries until that exceeds 20. I first took
  the resulting timeout for slow sequential commits and raised the limit, which did not help.
- Approximate trimming first removed multiples of 100 counted from the current head. Valkey's nodes are fixed, so
  the batches are now counted from the first entry ever added.
- `XREADGROUP` stores when its consumer was seen. On a retry of a blocked read, that write would wake the other
  blocked readers, whose writes would wake the first, without end. A retry without a result writes nothing.

Valkey 9.1's suite, with the options that skip its internals: stream 73 of 73, stream-cgroups 57 of 57.
