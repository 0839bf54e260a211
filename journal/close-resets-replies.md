# Bug: a close destroyed unread replies, so stock clients applied writes twice

**Found by** a model tester of the router.

**Symptom.** Under a plain load of ioredis, 22 planned stops of a router applied 1,251 of 499,380 increments twice. 6 drains of a standalone endpoint did that to 266, and 8 graceful stops to 325.
A client that the router evicted at `--max-memory` also repeated its committed write.

**Cause.** A socket was closed directly after `shutdown()`. The client's next write got a reset, the one after it failed, and Node discarded the replies that it had not read.
The eviction dropped the socket of a client whose complete request was unanswered.

**Fix.** `io::LingeringSockets` takes every accepted socket that has had output, whether it is closed after a flush or aborted. It discards input until the peer closes, or has taken nothing for 10 s.
A stopping node or router waits up to 2 s for those sockets. An eviction answers the sent requests with `UNCERTAIN`, unless the client's unread replies are the larger part of its memory.

| Option | Verdict |
|---|---|
| Keep the whole connection until the client closes | It would stay in `CLIENT LIST` and count toward `max_clients` after `QUIT` and `CLIENT KILL`. |
| Close once the peer has acknowledged all output | The replies are lost in the client's own kernel buffer, after their acknowledgement. |
| Wait the full 10 s at an exit | Every idle pooled connection would add that to each stop. |

**Cost.** A stop takes up to 2 s longer if a client keeps an idle connection open. A closed client holds a descriptor for up to 10 s, and such sockets use at most an eighth of the process's limit.

**What remains.** A client that reads nothing for longer than these timeouts, or whose unread replies fill the router's memory, still loses them.

**Tests.** `router/stopped_router_makes_ioredis_apply_write_twice`, `endpoint/drained_endpoint_makes_ioredis_apply_write_twice`, `router/evicted_client_applies_write_twice`,
`InputAfterTheCloseOfAnAcceptedStreamCausesNoReset` and `ClientThatIsEvictedWithASentRequestGetsUncertain`.
