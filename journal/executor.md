# The command executor, and requests that cannot yield

The classes are superseded by [request-path.md](request-path.md).

The ways in which a request waits are superseded by [request-states.md](request-states.md).

Times in this entry come from a shared machine with a load average of 30 to 50. They show orders of magnitude only.
Instruction counts come from Callgrind.

## Problem

Routing, `MULTI`, `WATCH`, blocking and tokens lived in `Session` (81 methods) and `ClientPort` (68), among sockets and
timers, so no unit test or simulation ran them. A request also had to finish on its worker. Thirty-two `ZINTERCARD`s in
one batch, or one `table.sort` of large strings, cost every primary of that worker its lease.

## The extraction

`ClientExecutor` and `PortExecutor` are base classes without I/O, and each delegates to small classes: `Router`,
`AccessPolicy`, `WatchSet`, `BlockedCommand`, `MessageOutbox`, `CallRecorder` and so on. `Session` derives from the first
instead of owning one, so that the handlers of session commands kept their signatures.

One property mattered more than the split: **any request can be undone and executed again.** `EXEC` therefore keeps its
queue and watches until it ends, ignores its own writes to watched keys, and counts nested calls only at the end.
Slot moves, shard time, key locks and slow requests all use this.

Instructions for each request, with a pipeline of 64 on one connection:

| | `SET` | `GET` |
|---|--:|--:|
| The whole worker, before | 3,696 | 1,954 |
| The whole worker, after the extraction alone | 3,687 | 2,001 |
| Dispatch without the handler and the shard's begin and finish, before | 530 | 509 |
| The same with forced inlining, and new checks of the work limit, the users and the log space | 565 | 493 |

Three measurements misled first. Valgrind 3.19 lacks `epoll_pwait2`, so a preloaded shim maps it to `epoll_wait`. Under
Valgrind the 200 us turn ends after a few requests and the rest are parsed again, which gave 10,000 instructions for a
`SET`; the shim rounds the clock to 67 ms. And once event loops polled, whole-thread totals measured idle time.

## Where a slow request runs

Commands with declared keys can use a fork. This entry is about the others: scripts, blocks that contain them, and `KEYS`.

| Option | For | Against |
|---|---|---|
| A nested event loop, as in Valkey | No new thread | Every caller on the stack must be re-entrant, and a second slow shard blocks the first. Not built. |
| Another thread takes over the worker's other shards | The request is not repeated | The sessions, the scheduler and the log client would all be shared with a running request. Not built. |
| A Boost.Context fiber that yields to the loop | A switch there and back takes 12-13 ns, and nothing is shared | It yields only where our code checks. Only the switch was measured. |
| Undo it, and repeat it on a thread that owns the shard's database | The kernel preempts it anywhere, and it uses another core. Short requests pay one subtraction. | A handoff there and back takes 10-14 us, and up to 2 ms of work is repeated. Chosen. |

The calls that cannot check decided it: `cjson.encode`, Lua's compiler and `std::sort` would each hold a fiber's thread for
as long as the "before" column shows. Both designs also have to suspend the shard in the same way.

The longest wait of a `PING` on the same worker, as the median of three runs:

| Request | Before | After | Its own duration, after |
|---|--:|--:|--:|
| None | 2 ms | 3 ms | |
| `while true do end` | 998 ms | 7 ms | 1.0 s, stopped |
| `table.sort` of 1,000 references to a 20 MB string | 15,060 ms | 7 ms | 1.0 s, stopped |
| `cjson.encode` of 30 MB | 692 ms | 10 ms | 0.8 s |
| Compiling 12 MB of Lua | 570 ms | 10 ms | 0.7 s |
| `ZUNIONSTORE` of 2 M members in a script | 2,462 ms | 7 ms | 1.8 s, stopped |
| `KEYS` over 2 M keys | 120 ms | 1 ms | 0.16 s |
| `EXEC` with 200,000 `SET`s | 268 ms | 22 ms | 0.7 s |
| `MSET` of 1 M pairs | 1,224 ms | 154 ms | 1.8 s |

What stays on the worker grows with the request, not with the data: parsing, copying the arguments, appending the
record and dropping its undo records. A script with 200,000 writes takes about 10% longer on the other thread.

Decisions inside that design:

- **The shard's database pointer is null meanwhile.** A forgotten access then crashes in the simulator instead of racing.
- **Commits still reach the reply gate.** Otherwise a slow script would turn earlier writes into `UNCERTAIN`.
- **A leader that raises its epoch takes the next LSN,** which the running transaction's undo records already carry. They
  would be dropped one commit early, and a read would show an uncommitted value. Such a request is executed again.
- **A replica buffers up to 256 KiB of entries** before it pauses its feed, because a pause discards those in flight.
- **After a slow request, the next one waits an eighth of its duration.** Short requests would otherwise wait for all of them.
- **One background step follows each slow request at once.** The pause alone did not guarantee one. Beside constant scripts of
  5 ms, a move froze its slots for up to 578 ms, and now for 24-66 ms.
- **Each copy has its own Lua interpreter,** because the worker's other shards need one meanwhile.
- **A block with a command such as `CLIENT SETNAME` skips the first attempt,** because nothing can undo that command.
- **`KEYS` pauses its own shard.** A scan in steps is not linearizable unless it also tracks the keys that change or expire
  meanwhile. That was not built.

A wrong guess: calls from the other thread to the session seemed rare enough for one round trip each. Valkey's suite has a script
with 100,000 `PING`s, which took 50 ms before and then hit the time limit. After eight calls in quick succession the worker now
pauses for 400 us in each iteration, and the other thread uses the session directly: 80-110 ms. The same suite showed
that the limit started earlier than before, which stopped a script that spins for exactly one second.

## The time limit

The guard of `table.sort` counted elements, but one comparison can read 20 MB. That is a general fault: `a < b`, `tonumber`
and `table.maxn` traverse a large block in one instruction without allocating, and the hook ran every 1,000 instructions.
The allocator now tracks the size of the largest live block, and the hook's interval shrinks with it. Tracking only the
present run's allocations is not enough, because an interned string from an earlier run needs none.

A single command inside a script can still overrun, as the table shows. It is undone afterwards, and only its shard waits.

## Tests

`test_work_limits.py` expands each command's syntax line into requests on values of 200,000 elements. Counting what handlers
report would pass exactly the command that forgets to report. Hardware counters are missing in many virtual machines, so it
counts instructions with Callgrind. Before handlers reported their work it named over 40 commands. Afterwards it still found stream searches, `string.rep` and
`cmsgpack`, and its first run showed the padding of `SETRANGE`, `SETBIT` and `BITFIELD`. A page of `DUMPSCAN` takes 12 M
instructions, whatever the value's size.

The simulator runs the offload thread in lockstep, with a random delay at each handoff. In 2,000 seeds it found one bug: a blocked
`BLMOVE` that wrote and was then undone marked its own key as ready, and was retried without end. Other bugs of this work:

| Bug | Found by | Why earlier tests missed it |
|---|---|---|
| The extraction lost the call that refuses `SCRIPT LOAD` on a former primary. | A test with stock clients across a handover | The server's own tests have no handover. |
| An offloaded `BLPOP` that blocked was executed twice, because its retry cleared the flag that marked it as done. | A unit test with a work limit of 1 | Blocking commands are rarely slow. |
| A replica applied its buffered entries before an offloaded `XREAD` had registered as blocked. | Reading | No test blocked on a replica. |
