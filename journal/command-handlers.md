# Command handlers, replies and their cost

## Problem

About 250 commands must match Valkey down to error messages, must not be able to forget durability, and
should not be slower. The figures here are from a shared machine with a load average of 25 to 70.

## Errors: exceptions or results

Almost every line of a handler can fail on its argument. With `std::expected`, each parse is a macro and
a temporary. Handlers throw `CommandError` instead, and one place turns it into a reply. Only this
variant was built. Its price, in CPU for each pipelined command over three rounds:

| | KeelKV | Valkey |
|---|---|---|
| `LLEN` of a missing key | 0.42 to 0.50 µs | 0.68 to 0.88 µs |
| `LLEN` of a string (`WRONGTYPE`) | 3.6 to 4.0 µs | 0.95 to 1.1 µs |

An error costs four times Valkey's. That is accepted, because the frequent errors (`MOVED`, arity,
unknown command, a failed `NX`) do not throw.

A `CommandError` does not roll the transaction back, although that looked like a free guarantee that errors
change nothing. `RENAME` of an expired key answers "no such key", and that answer is true after a
failover only if the deletion of the key is logged. So handlers validate before they write.

## Bounding replies

`MGET` with one large key a million times, or `SRANDMEMBER` with a negative count, makes a small request
into any amount of output. A check in each handler would miss one. `ReplyWriter` compares the position
with a limit on each append and throws; that path does roll back, so `LPOP` with a huge count loses nothing.

## Reply writer

`write_bulk_string` was 20% of the profile of `HGETALL` on 16 fields, and `memmove` another 4%. Two-digit
lengths without `to_chars`, overlapping moves for up to 16 bytes, and moving the buffer's growth out of
line were measured only together (`resp_benchmark`, 100 strings, three alternating runs):

| String | Before | After |
|---|---|---|
| 3 B | 319 to 756 ns | 408 to 538 ns |
| 12 B | 973 to 1,058 ns | 469 to 547 ns |
| 100 B | 1,099 to 1,242 ns | 1,135 to 1,328 ns |

Parsing a `SET` takes 25 to 39 ns and the command lookup 8 to 14 ns, so neither was tuned further.

## Measuring against Valkey

**A wrong first measurement.** With one connection and batches of 256, every write seemed to take twice
Valkey's CPU (`SET` 2.77 µs against 1.25). That was the fixed cost of each commit, wake-ups and sends to
three log nodes, divided by too few commands. With 32 connections the same build gave 1.33 against 1.43.
journal/command-speed.md has the full table. Reads are typically 1.3 to 5 times cheaper than Valkey's, and small
writes, replication included, are about equal.

What is slower, and what was tried:

- **Cheap writes** (`INCR`, `SETRANGE`, `SETBIT`). The profile of `INCR` is flat: the lookup is 15%, and no
  function of the handler, parser or effect encoding exceeds 2.5%. Valkey changes an integer in place; KeelKV
  keeps the old entry for undo, updates the digest and replicates.
- **Large writes** (`BITOP` of 1.6 MB: 4.6, 9.8 and 35 ms in three runs, against 0.3 ms; `PFMERGE`). The result
  is logged whole. The operation itself is 4% of the profile; 27% is copying, 30% page faults in buffers
  that shrink and grow again, and 25% sending. A guess that jemalloc's eager purging of large blocks caused the
  faults was wrong: with `oversize_threshold:0`, a 1.6 MB `SET` took 7.0 to 8.9 ms against 6.6 to 9.3 ms.
- **`GET` of 1.6 MB** (0.5 to 3.2 ms against 0.3 to 0.5 ms). The value is copied to the reply buffer, which is
  freed once it is sent.
- **`PFCOUNT`.** Valkey stores the count in the value. Here that would make a read wait 3 ms for a commit, and
  fail on replicas. A per-thread cache keyed by the sketch's checksum costs 1.7 µs against 0.7.
  `PFCOUNT` of two keys went from 16 to 5.4 µs (sparse) and from 83 to 42 µs (dense), level with Valkey, by
  unpacking eight registers at a time and counting into eight histograms. The number of connections changed
  between those two runs too; Valkey's figures went from 4.6 to 4.8 µs and from 60 to 40 µs.
- **`SUNIONSTORE`** of two sets of 200,000 took 2.7 times Valkey's CPU. Reserving the result first made it 1.6.
  Skipping the temporary table would insert in hash order into a table of unknown final size, which forms
  long probe sequences, so it stays.
- **`BITCOUNT`** of 1.6 MB takes 103 µs against 64. The build targets x86-64-v2, without AVX2.
- **`COPY`** of a small hash (3.1 µs against 1.7) and **`RANDOMKEY`** among a few keys (1.3 against 0.6) were not
  profiled. `XADD` is in streams-as-sorted-sets.md, and Lua loops are in script-sandbox.md.

## A second pass over the slower commands

Speedup over Valkey in `bench/command_families.py`, in 0.1.0's table and now. Both are single runs on a loaded
machine, and each row also includes the changes of [request-cost.md](request-cost.md).

| Command | Change | Before | After |
|---|---|---|---|
| `COPY` of a small hash | Copies the packed bytes and the digest instead of inserting each field | 0.56 | 0.92 |
| `COPY` of a huge hash | Does not hash the fields for the digest again | 1.02 | 2.38 |
| `RANDOMKEY` among two keys | A bitmap of the tables that have keys, and one scan instead of three | 0.44 | 0.97 |
| `PFCOUNT`, dense | The cache's key is the digest that the value already has | 0.43 | 1.70 |
| `SUNION`, huge | Probes the largest operand instead of filling a temporary table | 0.78 | 2.88 |
| `SUNIONSTORE`, huge | The same | 0.63 | 0.85 |
| `BITCOUNT` of 1.6 MB | AVX-512 where the processor has it | 0.62 | 1.96 |
| `GET` of 1.6 MB | Large buffers are reused instead of returned to the kernel | 0.13 | 0.52 |
| `PFMERGE`, dense | Counts the runs before it tries the sparse encoding | 0.13 | 0.21 |
| `SETRANGE`, `SETBIT`, small | The copy of a short string is on the stack | 0.63, 0.61 | 0.83, 0.70 |

For `BITCOUNT` I first blamed the single running sum. Four sums changed nothing (104 µs against 103), and g++ 12 did not
vectorize the plain loop at `-O2`, so it uses intrinsics.

What stays slower, and why:

- **Cheap writes** (`INCR` 0.76, `SETBIT` 0.70, `MSET` 0.96, and `SADD` with `SREM` or `ZADD` with `ZPOPMIN` on a huge key,
  0.83 to 0.85) take 0.1 to 0.45 µs more than Valkey's. That is the effect, the undo record, the digest and three appends,
  which Valkey with durability off does not have. `INCR` was at 0.98 in the earlier table and at 0.89 in a run between the
  two, with no change to its handler.
- **`BITOP`** of 1.6 MB (0.02 to 0.04), **`PFMERGE`** and **`SUNIONSTORE`** log their whole result. Logging the operation
  instead would need new opcodes, which a replica of the previous version refuses during a rolling upgrade.
- **`GET` of 1.6 MB** still copies the value once. A reply that refers to the stored value would have to pin it through the
  reply gate, TLS and an offloaded socket, for values six times the size of the game's largest.
- **`XADD`** (0.70 to 0.74; 0.87 to 1.06 in another run), **Lua loops** (0.71 to 1.29) and **errors** are unchanged, for
  the reasons above.
- `GEOPOS` (0.96), `PFCOUNT` of two keys (0.97) and `LPUSH` with `RPOP` (0.99) are level within the noise.
