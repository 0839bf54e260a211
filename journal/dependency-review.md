# Review of the code against its dependencies

This is a model's review, by a model that wrote none of the reviewed code. It looked for faults that
lose acknowledged data, give a wrong answer or bypass authentication. It was a short reading, not a
proof. It found no fault of those kinds in a default deployment, and fixed three others.

## What was read

"From memory" means that no document was opened for that comparison.

| Code | Compared with | Result |
|---|---|---|
| Journal, manifest, write-back, snapshot files, recovery; the backup's directory store | fsync(2), sync_file_range(2), open(2) | Direct writes are followed by `fdatasync`. New files get a directory sync before a manifest names them, and so does the backup's rename. An error of `sync_file_range` is fatal. Open point 1. |
| Restart proof | The container instructions in `docs/operators/operations.md` | Fault 2 |
| Lease table, lease keeper, leadership, the acceptor's grants and release | The intended lease rules; `CLOCK_BOOTTIME` from memory | The holder counts 90% of the grantor's duration from the send time. A member that does not vote grants nothing binding. A release is final. |
| io_uring and epoll backends, sockets | The errors in io_uring_enter(2); the rest from memory | Open point 2 |
| TLS | SSL_get_error(3); tests against OpenSSL 3.0 | Faults 1 and 3 |
| Log, bulk, control, metrics and relay listeners; the permission check in command dispatch | `docs/operators/security.md` | All three peer ports use one context with mutual TLS, and no service sees a frame before the handshake. Open point 3. |
| Lua sandbox, its standard libraries, `struct`, the `cjson` guards | Lua 5.1.5 from memory | No path to bytecode, files or the original globals was found. |
| S3 signing and listing | Signature Version 4 from memory | The canonical request is right for the requests that are sent. Open point 4. |

## Faults that were fixed

1. **Unbounded memory before authentication.** After a `close_notify`, `SSL_read` consumes nothing,
   but `TlsSession::decrypt` kept appending received bytes to the memory BIO. Any client that
   completed a handshake could exhaust a node's memory. Such input now closes the connection.
   `TlsRefusesInputAfterCloseNotify` failed before the fix.
2. **Two log nodes could share one restart proof.** The object's name depended only on the
   directory's path, and the documents tell containers to mount the host's `/dev/shm`. Two containers
   with the same path would overwrite each other's proof: an intact disk would count as damaged, and
   one node's sequence number could hide the other's rollback. The name now includes the cluster and
   the node. This was found by reading, and not reproduced in containers.
3. **OpenSSL's error queue was not cleared before `SSL_read`**, as `SSL_get_error` requires. A stale
   error on the thread closed a healthy connection in the new test. No source of such an error in
   the product is known.

## Points that the first reading left open

It reproduced none of them. All are closed.

1. An append to a segment rewrote its last, partly filled block, which could hold checkpointed
   entries. This was later reproduced and fixed: [log-storage.md](log-storage.md).
2. `IoUringBackend::submit` ignored its result. After `EAGAIN`, a queued send or receive could outlive
   its descriptor and reach the next socket with that number. It now submits until the queue is empty,
   and any error that io_uring_enter(2) does not describe as transient stops the node. It has no test,
   because `EAGAIN` needs a kernel that is out of memory.
3. `keelkv relay` has no authentication. It refuses to listen beyond loopback
   (`DelayRelay.ListensOnlyOnLoopback`).
4. An S3 listing with `IsTruncated` and no continuation token ended without an error. It now fails.

## Two tests that were changed after they failed

- `test_log_nodes_finish_the_trim_of_a_crashed_uploader` sets `log_ratio` to 0, because the default
  rose from 0.5 to 1 and its data no longer caused a snapshot. It is as strict: its assertions are
  unchanged, and it still requires the crash and a trim on every log node.
- `record_writes` in the backup tests began to record an unanswered write as of unknown outcome. That
  is right while a site is being killed, but the change was less strict in two ways. It also accepted
  such writes where no node is killed, and `wait_for_writes` counted them as acknowledged. Both checks
  are restored.

## The second reading

Another model read what the first had left out, and ran the checks below.

| Subject | Method | Result |
|---|---|---|
| Elections, membership, replication | Reading, then simulator scenarios | One way to lose data, and two ways to miss a timeout: [log-protocol.md](log-protocol.md#former-members-that-form-a-quorum) |
| The reply gate, role changes, slot moves, leases, segment copies, the tail cache | Reading against the safety invariants | Nothing |
| Threads | ThreadSanitizer: eight unit suites, and 104 tests on real processes with random faults, snapshots, resharding and lost disks | Fault 4, in `keelkv bench` only. No report from a node. After the fix, `make sanitize-threads` (78 tests, 102 faults) gave none at commit `9409c57`. |
| Lua patterns, `cmsgpack`, `struct` | 100,000 random scripts against Valkey 9.1, a quarter of them on patterns | No difference in patterns. KeelKV also unpacks MessagePack's binary type, and keeps the sign of integers from 2^63. `struct.pack` differs for numbers from 2^64, whose conversion C leaves undefined. |
| S3 signing | Amazon's published example, now a unit test | Equal |
| epoll | epoll_wait(2) | `epoll_pwait2` needs Linux 5.11, which no page said |
| The default memory limit | Reading | It ignores a container's limit. The configuration page now says so. |
| ACL rules, the HTTP client, direct I/O and `fallocate` | Reading | Nothing |
| What the stock clients send when they connect | Their `HELLO`, `INFO`, `CONFIG GET`, `COMMAND` and `CLUSTER` queries against a local cluster | Nothing |
| The configuration file | 29 variants of the example: line endings, byte order marks, letter case, foreign text | 13 read the same, 15 were refused with line and cause, and one omitted the optional cluster name |
| The command line | About 45 wrong invocations | Fault 5 |

4. **`EventLoop::stop` could use a destroyed mailbox.** It posted a task and then woke the loop. A thread
   that owns its loop could run the task and destroy the loop in between. Every run of `keelkv bench`
   could do so at its end. AddressSanitizer had missed it, because it needs the race to happen.
5. **A usage error was followed by the whole help**, up to 65 lines, and a mistyped subcommand was
   reported as a missing one. The tests had checked only the errors that come after parsing.
6. **An aborted snapshot upload could stay charged to `max_disk_size` until a restart.** Two separate
   changes made the last write of an upload asynchronous and the deletion of its file immediate. A write
   that followed the removal charged the whole file again. It was found by reading the two together.

## Not covered

RDB parsing, which has a fuzzer, and segment repair. No container or AWS endpoint was used.
