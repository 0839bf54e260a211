# Packed hashes and shared field names

## Problem

The memory target allows 436 bytes for a key with 20 fields of 8-byte names and 10-byte values. The payload alone is 376 with
the key's name. With one length byte per string, the fields need the 448-byte size class, so no layout that
stores the names can meet the target. Inventories also reach over a thousand fields, where Valkey has long
switched to a table with an allocation per field.

## Options

| Option | Outcome |
|---|---|
| A shared schema per *set* of names | Not built. Inventories are arbitrary subsets of an item catalog, so few would share one. |
| A reference-counted dictionary per database | Not built. Every insertion and removal would write a counter, and snapshots are loaded on other threads than the worker that then owns the hashes. |
| **One append-only dictionary per process** | Chosen. Reads take no lock, and identifiers never leave the process. |

An append-only dictionary fills with garbage if it admits every name. A name enters only after eight uses, counted
in a small lossy table per thread in which competing names wear each other down. Unique names never get there.
The limitation remains that 32,767 once-popular names fill it until the next restart. That costs only memory:
both forms can coexist in one hash, and a lookup searches for both tags at once.

## Measurements

`build/container_benchmark`, 20 million fields in all, a uniformly random hash per operation, so every access
misses the caches. CPU ns as median (range) of three alternating runs on a shared machine at load 60.

| Fields | Layout | Bytes | Read one | Read all | Set, half changing size |
|---|---|---|---|---|---|
| 20 | Packed, own names | 512 | 738 (685-800) | 840 (804-848) | 776 (738-785) |
| 20 | **Packed, shared names** | 320 | 566 (534-619) | 642 (632-643) | 705 (635-712) |
| 1,000 | Packed, own names | 24,576 | 1,161 (1,114-1,276) | 4,512 (4,388-6,269) | 1,937 (1,658-2,002) |
| 1,000 | **Packed, shared names** | 14,336 | 1,009 (1,006-1,016) | 6,983 (5,664-7,028) | 1,508 (1,426-1,581) |
| 1,000 | Table | 42,320 | 922 (779-1,000) | 16,764 (14,978-17,592) | 869 (843-992) |

The variants are `kMaxPackedFieldCount = 128` and a `share_name_if_common` that always declines.

At 1,000 fields the packed form takes a third of the table's memory and reads all fields 2.4 times as fast. A
write that changes a value's size is 1.7 times slower, because it moves the later fields. Most inventory writes
are increments that keep the size, so hashes stay packed up to 2,048 fields.

I expected shared names to speed up reading all fields as well. For 1,000 fields it is slower, probably because
each name is a separate load from 32 KiB of dictionary, while inline names arrive with the hardware prefetcher.

End to end that hash took 421 resident bytes against Valkey's 509 (`bench/compare`, one run).
