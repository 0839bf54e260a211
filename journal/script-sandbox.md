# The script sandbox

## Problem

Scripts expect Lua 5.1. Redis ships a patched copy with read-only tables and many security fixes. This
project vendors nothing, and Debian's Lua 5.1.5 has none of those patches. A script also shares its thread with
other shards, so it must always end, and a stopped script must leave no trace.

## Options

| Option | Verdict |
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
