# The script sandbox

## Problem

Scripts expect Lua 5.1. Redis ships a patched copy with read-only tables and many security fixes. This
project vendors nothing, and Debian's Lua 5.1.5 has none of those patches. A script also shares its thread with
other shards, so it must always end, and a stopped script must leave no trace.

## Options

| Option | Outcome |
|---|---|
| Debian's Lua built as C | Its `longjmp` would skip C++ destructors. |
| LuaJIT | Not built. Compiled traces do not call the instruction hook, so the compiler would have to be off. |
| Debian's Lua built as C++, guarded from outside | Chosen. |

## Read-only globals without a patched interpreter

Each shared table is an empty proxy whose metatable reads from the real one. `rawset`, `setmetatable` and
`table.insert` refuse proxies; `rawget`, `next` and `pairs` see through them. The cost is one more lookup for
a global and one for a library field. CPU for each pipelined `EVAL`, on a loaded machine:

| Script | KeelKV | Valkey 9.1 |
|---|---|---|
| `return 1` | 0.63 µs | 1.43 µs |
| Three hash writes, as in a match settlement | 5.3 µs | 9.4 µs |
| 200 calls of `math.floor` | 17.2 µs | 12.5 µs |

Short scripts win because `EVAL` finds its compiled code by the source text and computes no SHA-1, and
because the clock is first read after 1,000 instructions. Compute-heavy scripts lose about 25%.

## Making every script end

An instruction hook is not enough. The ways around it:

| Script | Why the hook misses it | Fix |
|---|---|---|
| `while true do pcall(f) end` | The error is caught. | After the deadline the hook fires at every instruction. |
| `xpcall(loop, loop)` | Lua runs the handler of a hook's error with hooks disabled. | The handler is skipped after an abort. |
| `string.find(s, '.-.-.-.-.-.-b')` | It is one native call. A long pattern also overflows the C stack. | Our own matcher counts steps and depth. It is compared with Valkey's on random patterns. |
| `string.rep('', 2^31)`, `table.insert(t, -2^31, 1)` | Native loops that allocate little | Argument guards |
| Few instructions on huge strings | 1,000 instructions can copy gigabytes. | The allocator reads the clock too. |
| Returning or encoding `t = {t, t}` | Exponential native work | The converters count steps or bytes. |

After an abort the interpreter is discarded, which is simpler than proving it consistent. The sources are in
the shard, so the next call compiles again.

**Found in review:** Lua collects when its heap has doubled. After a script that held 300 MiB, the next
collection was due at 600 MiB, above the limit, so a later harmless script would have been stopped for its
garbage. An interpreter that is above a quarter of the limit after a script is now replaced.

## No BUSY state

Valkey answers `BUSY` from a nested event loop, and cannot kill a script that has written. Here undo exists, so
the script is stopped and undone instead, and the event loop is never re-entered. That costs 16 tests of Valkey's
suite. `lua-time-limit` was first meant to be that time limit. In Valkey it only starts the `BUSY` replies, and a
user who has set it low would have had working scripts stopped, so the limit has its own name.

## Storing scripts

If only `SCRIPT LOAD` were durable, `EVAL` followed by `EVALSHA` would fail after a failover. If every `EVAL`
were kept, generated scripts would grow the shard without bound. A shard keeps the newest 500. It is first in,
first out, not least recently used, which would make every call a write.

## State that outlived a call

`cjson.encode_number_precision(1)` in one user's `EVAL_RO` made another user's 12345 encode as `1e+04`. The
tests had checked that every shared *table* is read-only. This state is in a C structure behind a function, so they
missed it. A search for other state that is not a table found:

| State | Effect | Fix |
|---|---|---|
| Six settings of `cjson` | Wrong numbers, refused input | A setter sets a flag, and the next run restores the defaults. |
| The random generator | One user could choose, or infer, another user's numbers. | It is seeded at its first use in each run. |
| `KEYS` and `ARGV` | They stayed in the globals, where the next `FUNCTION LOAD` could read them. | They are cleared before top-level code. |
| The heap size | `collectgarbage('count')` showed the size of other users' data. | It reports the growth within the run. |
| Upvalues and tables of a library | Even `FCALL_RO` could change them. They differed between copies, and a rollback did not undo them. | Below |

The collector's settings and the metatables were already protected. Of the 25 cases in `test_script_isolation.py`,
24 fail on the previous release.

Options for libraries:

| Option | Outcome |
|---|---|
| One interpreter for each user | It still shares state between calls, and a request that is executed twice would see its own first attempt. |
| Run the top-level code before each call | Every call would pay for the whole library. Not built. |
| Read-only proxies | Lua 5.1 has no `__len` for tables, and nothing intercepts an assignment to an upvalue. |
| Record what each function can reach, compare it after the call, and run the top-level code again if it differs | Chosen. A function without upvalues pays nothing. |

The record keeps its objects alive, or a new string could take the address of a collected one and compare as equal. A
coroutine cannot be compared, so a library that holds one is reloaded after each call, and so is one whose call fails.

## Advisories

KeelKV links Debian's Lua 5.1.5, lua-cjson and lua-bitop, which lack the patches of Redis and Valkey.
`tests/unit/commands/scripting_test.cc` tests the guards.

| Advisory | Fault | Why it does not apply |
|---|---|---|
| CVE-2015-4335 | Crafted bytecode | No loader accepts bytecode. |
| CVE-2015-8080, CVE-2018-11218, CVE-2018-11219, CVE-2020-14147 | Overflows in `struct` and `cmsgpack` | Both are KeelKV's own, with checked sizes. |
| CVE-2021-32626 | Lua stack overflow in reply conversion | Each level reserves its stack slots. |
| CVE-2021-32672, CVE-2026-125943 | The Lua debugger | There is none. |
| CVE-2022-0543 | Debian's `package` library was reachable | It is never opened, and globals are an allow list. |
| CVE-2022-24735, CVE-2022-24736, CVE-2025-46818 | Changing shared globals, environments or metatables | They are read-only, and `getfenv` and `setfenv` do not exist. |
| CVE-2022-24834 | Integer overflow in `cjson` and `cmsgpack` buffers | Sizes are bounded before encoding. |
| CVE-2024-31449 | `bit.tohex` with the smallest integer | The digit count is clamped. |
| CVE-2024-46981 | Finalizers during interpreter shutdown | Without `newproxy`, a script cannot define one. |
| CVE-2025-46817 | Integer overflow in `unpack` | The range is checked first. |
| CVE-2025-46819 | Overflow in the lexer's long strings | It needs far more than 16 MiB of source. |
| CVE-2025-49844 | Garbage collection frees the chunk name during parsing | The name is anchored, and no script code runs inside the parser. |
