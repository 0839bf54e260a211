# Bug: a large TLS reply was encrypted at once

**Found by** an independent model tester of system calls, TLS and other dependencies.

**Symptom.** One `GET` of 200 MB took a node to 135% of `max_memory`, and one of 400 MB stalled its worker for over a second.

**Cause.** A flush encrypted all output into a second buffer, which grew by doubling outside the memory budget.

**Fix.** Output above 1 MiB takes the path of shared output, which encrypts 1 MiB in each iteration of the event loop. That includes connections between nodes.

**Tests.** `tests/regression/memory/large_tls_reply_exceeds_memory_limit.py` and `large_tls_reply_stalls_worker.py`.

**Cost.** One more copy of such output, in parts.
