# Bug: closed connections counted toward max_clients while a copy loaded

**Found by** the [independent check](independent-check.md) of a model, on the instrumented build.

**Symptom.** With one client at a time and a `max_clients` of 20, a restarted node refused 3,324 connections.

**Cause.** A request waited while its copy replayed a slow record on another thread, although a loading copy can only redirect it. A client that has ended its input may still read, so its session stays until the reply.

**Fix.** A loading copy does not wait for its replays. It redirects at once, or waits for a known primary, which all its requests together do for at most `write_timeout`.

**Tests.** `clients/loading_copy_keeps_closed_connections`.

**Cost.** The redirection names the primary that the copy knew before the replay.
