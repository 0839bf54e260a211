# Bug: the reload of an encrypted key hung a node

**Found by** an independent model tester of system calls, TLS and other dependencies.

**Symptom.** A node with a terminal printed a prompt after SIGHUP, and stopped serving.

**Cause.** OpenSSL's default callback reads a passphrase from the terminal.

**Fix.** The callback returns an error, so the node logs the cause and keeps its old files.

**Tests.** `tests/regression/process/reload_of_encrypted_key_hangs_log_node.py`.

**Cost.** A node also refuses an encrypted key when it starts, instead of prompting.
