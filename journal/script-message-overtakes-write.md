# Bug: a script's message overtook an earlier write of its connection

**Found by** an independent model tester of clients and site addresses.

**Symptom.** A subscriber that read a key after a message from a script or transaction got the value from before the write that the publisher had pipelined ahead of it.

**Cause.** Such messages waited only for the records that their own request had seen.

**Fix.** All messages wait for the connection's last uncommitted record too.

**Tests.** `tests/regression/clients/script_message_overtakes_uncommitted_write.py`.

**Cost.** None.
