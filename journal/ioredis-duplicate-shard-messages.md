# ioredis got each sharded message twice

Found by an independent model tester of clients.

**Symptom.** After its site's data node had returned, an ioredis client on a site address got each `SPUBLISH` twice.

**Cause.** A former gateway is listed with one slot for a second. ioredis refreshed its topology then, subscribed on the new gateway, and kept its subscription on the old one.

**Fix.** A former gateway closes the shard subscribers of ioredis, and redirects their `SSUBSCRIBE`. A mere `sunsubscribe` would not do: if its refresh returned the old topology, ioredis would never subscribe again.

**Cost.** Messages are lost until the client has subscribed again. A client with `disableClientInfo` is not recognized.

**Test.** `tests/regression/clients/ioredis_gets_shard_messages_twice.py`.
