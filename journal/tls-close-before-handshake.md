# Bug: a TLS client that was refused at once got no answer

**Found** while running the manual's upgrade steps on a cluster with TLS.

**Symptom.** Between the rolling restart and `finalize-upgrade`, a TLS client of an endpoint waited forever for its handshake. A plaintext client got the error that names `finalize-upgrade`, and the only test used plaintext.

**Cause.** The endpoint queues that error when it accepts the connection, and closes the stream after its output. A closing stream discarded all input, including the ClientHello, and output cannot be sent before the handshake ends.

**Fix.** A closing stream continues its handshake, and still discards the plaintext. It closes at once if the client leaves in the middle of the handshake, because its handler is no longer told of the end of input.
Closing the socket without a handshake, as at `max_clients`, would be simpler, but the client would not learn the cause.

**Test.** `test_endpoint_with_tls_reports_the_unfinalized_upgrade` in `tests/fault/test_upgrade.py`. Without the fix, its handshake times out.

**Cost.** None for open streams. A refused client costs one handshake.
