# Stock clients stayed unsubscribed after a long partition

Found by an independent model tester of clients.

**Symptom.** After a site had been cut off for over 12 s, ioredis and redis-py got no further message.

**Cause.** The node closed its subscribers, and refused their next `SUBSCRIBE` on an open connection. Both clients subscribe again only after a disconnection.

**Fix.** A node that cannot confirm its users closes the connection after it refuses `SUBSCRIBE` or `PSUBSCRIBE`.

**Cost.** Such clients keep reconnecting during the partition.

**Test.** `tests/regression/clients/refused_resubscription_is_never_renewed.py`.
