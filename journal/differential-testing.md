# Testing the commands against Valkey

[debian-peers.md](debian-peers.md) describes the comparison on a machine without Valkey.

## Problem

Expectations written into tests repeat the implementation's reading of the documentation. Valkey's suite is independent, but
it cannot be part of this repository, and it knows nothing of undo, replay or snapshots.

## Design

Commands are expanded from a small grammar, and 6% are then damaged. Replies are compared with their RESP types.
A real cluster takes a commit for each write and cannot undo on request, so most commands go to
`checked_executor`, which runs the handlers on two databases in one process and, after each write, undoes it,
replays it, and restores a snapshot. One shorter test uses real processes.

## What it found

- An error message that quoted an argument with a zero byte was cut there.
- `SORT` weights. The first version allowed leading spaces and not a trailing zero byte. The first correction
  guessed that an empty weight is 0; the test showed that this was wrong too.

The command fuzzer found pointer arithmetic on null in a prefetch. After that fix it ran 349,230 inputs under
ASan and UBSan without a finding, and the RESP fuzzer 1,579,807.

## What is excluded, because Valkey's answer is not stable

Most mismatches were of this kind, and several appeared only once in hundreds of thousands of commands.

| Case | Valkey's behavior |
|---|---|
| A negative `LIMIT` offset; a lexical range over unequal scores; a score of -0 | Depends on the encoding |
| Digits of a score | Not always the shortest: 3.8e+22 is printed as 38000000000000004000000 |
| `LSET` at index -9223372036854775808 | Succeeds |
| `MSETEX` with a deadline in the past | Stores the keys, and `DBSIZE` counts them |
| `GEORADIUSBYMEMBER` on a missing key | Does not validate the radius |
| `XREAD` with `+` after the last entry was deleted | Returns nothing |
| A stream ID with a leading space; the cursor "-0" | Accepted |
| `SORT ALPHA` of strings that start with a zero byte | Compared as empty |

## Valkey's suite

Almost no failure of the first run was in a data command. They were `INFO` fields, `CONFIG` parameters and
administrative commands that tests use on the side, and one failure inside `MULTI` or `CLIENT PAUSE` made the
following tests fail or hang. Accepting the event class `n` without sending its events made a test wait forever,
so the event was implemented. [valkey-test-suite.md](valkey-test-suite.md) lists what still fails.
