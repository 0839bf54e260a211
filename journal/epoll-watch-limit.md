# Bug: a node aborted at the limit of epoll watches

**Found by** an independent model tester of system calls, TLS and other dependencies.

**Symptom.** One new connection ended the node if `EPOLL_CTL_ADD` returned `ENOSPC`.

**Cause.** Every error of `epoll_ctl` counted as a violated invariant.

**Fix.** An accepted or outgoing connection that cannot be watched fails like any other. The watchers that a process needs to run at all, such as its listeners, still abort.

**Tests.** `tests/regression/process/epoll_watch_limit_crashes_data_node.py`.

**Cost.** None.
