# A PUBLISH was lost if its client closed at once

Found by an independent model tester of [the fix](resumed-node-serves-deleted-user.md) that caused it.

**Symptom.** A client pipelined `PING` and `PUBLISH`, and closed without reading. Up to 18 of 20 messages were lost, on direct and site addresses. Release 0.3.0 lost none.

**Cause.** While `PUBLISH` waited for a clock sample, the reply of `PING` reached the closed socket. The reset destroyed the session with its input.

**Fix.** A session that is reset during that wait, or between two turns of a short pipeline, ends like a half-closed one: it executes the received requests up to a blocking pop, and discards the replies.
Covering only the wait still lost 2 of 120 messages on a busy machine.

**Cost.** Such a session lasts a round trip longer.

**Test.** `tests/regression/clients/disconnect_loses_waiting_publish.py`.
