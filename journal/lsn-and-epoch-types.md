# Distinct types for LSNs and epochs

`Lsn` and `Epoch` were both `uint64_t`, and appear side by side in most of the log's messages, so swapping them compiled.
About 670 lines name one of them.

| Option | Catches | Cost |
|---|---|---|
| Scoped enums, or a class with only explicit conversions | Mixing the two, and mixing either with a count | A cast at every literal, varint, index and metric. Not built: the casts would hide the few conversions that matter. |
| A tagged class that converts to and from plain integers, with the mixed operators deleted | Passing, assigning, comparing or subtracting one for the other, also after `+ 1` | About 30 lines changed. Chosen. |

The compiler found no place that mixed an LSN with an epoch. It did find three counts that were declared as `Epoch` or `Lsn`.

Two traps: `std::numeric_limits<T>::max()` of an unspecialized class returns 0 without a warning, and three callers use it for "no limit", so it is
specialized and tested. And `condition ? lsn : 0` is ambiguous, so it is written with `Lsn()`.
