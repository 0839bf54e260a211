# Small stacks crashed nodes, and a limit on tasks froze them

**Found by** an independent model tester who compared the code with the documentation of glibc.

## Stacks

**Symptom.** With `ulimit -s unlimited`, a script that recurses through `string.gsub` crashed the primary, and the gateway's resend crashed its successor.
`KEELKV ADD-NODE` with a key of 32,000 dotted parts crashed a node too.

**Cause.** glibc sizes a thread's stack by `RLIMIT_STACK`, and takes 2 MiB if that is unlimited. Lua's 200 nested C calls need about 2.5 MiB.

**Fix.** The process raises its default thread attributes to 8 MiB, which also covers the threads of `std::async` and of libraries. The main thread runs neither scripts nor requests.
The limit of 32,768 dots in a configuration had been sized for 8 MiB, and had to admit the dots of IP addresses. Dots in strings and comments no longer count, so the limit is 256.
That takes a scanner of 30 lines for quotes and comments, which the earlier fix had avoided, and it removes that fix's limit of about 3,000 nodes.

## Limits on tasks

**Symptom.** While `pthread_create` returned `EAGAIN`, a data node whose peers have host names answered nothing once it reconnected to one.

**Cause.** The earlier fix made nearly every thread start wait. That is wrong on an event loop, and wrong for threads that end only after all of them have started.

| Start | Before | Now |
|---|---|---|
| Host lookup | The loop waited, with the resolver's mutex | Cached addresses are used. Without any, the connection fails and is retried. |
| Offload thread | The worker waited, with all its shards | A timer retries. Only that shard waits. |
| `ReadAhead` | Waited for all readers, of which none could end | The caller reads in place of each missing thread. |
| `start_async` | Waited | The function runs on the thread that awaits its result. It is held by a shared pointer, because libstdc++ moves from it before it falls back. |
| `export` and `import` | Aborted | They work without further threads. A live migration, which cannot, fails with an error. |

**Tests.** `process/unlimited_stack_lets_script_crash_nodes`, `process/thread_limit_freezes_data_node`, `process/thread_limit_aborts_export`, `ThreadLimit.*`, `NestingLimit.*`.

**Cost.** None without a limit. A worker that closes a copy whose slow script has no thread yet still waits for one.
