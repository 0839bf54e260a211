# Bug: idle TLS connections kept their largest buffers

**Found by** an independent model tester of system calls, TLS and other dependencies.

**Symptom.** After 2,000 connections had each sent 100 KB, a node without data refused writes with `OOM`.

**Cause.** OpenSSL's memory BIO never shrinks, and each connection had two.

**Fix.** A custom BIO reads from the receive buffer and appends to the send buffer, so a connection keeps no ciphertext.

**Tests.** `tests/regression/memory/idle_tls_buffers_make_writes_fail.py`.

**Cost.** None.
