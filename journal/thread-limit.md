# A limit on tasks aborted nodes

[thread-stacks-and-limits.md](thread-stacks-and-limits.md) supersedes this fix.

**Found by** an independent model tester of system calls.

**Symptom.** While `pthread_create` returned `EAGAIN`, a snapshot aborted one replica after the other.

**Cause.** Nothing caught the `std::system_error` of a thread's constructor.

**Fix.** A snapshot transfer fails and is retried. A pool that only grows continues with its threads. Every other thread that a running node starts waits until one is available.

**Rejected.** With `std::launch::deferred` as a fallback, libstdc++ has already moved from the function when it falls back.

**Tests.** `process/thread_limit_crashes_data_nodes`.

**Cost.** A worker that needs its first offload or TLS thread stalls while the limit lasts, and its shards then fail over.
