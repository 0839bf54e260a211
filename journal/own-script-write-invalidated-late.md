# A connection's own script write was invalidated after its reply

Found by an independent model tester of clients.

**Symptom.** After the reply of its own script, a caching client could still read the old value of a key that the script had written without declaring it.
The same held for `FLUSHALL` in a script, and for a write with over 1 MiB of keys.

**Cause.** `ClientTracker::begin_request` sent the early invalidation only for the declared keys that it could list. The others waited for the commit's invalidation, which follows the reply.

**Fix.** `ScriptReads` also records the written keys, and the tracker inserts their invalidation directly ahead of the reply. Too many keys, or a reply from the log or from a primary of 0.3.0, invalidate all keys.

A first version left out the keys that were not registered. But another client's change can end a registration while its message still waits behind the script's reply.

An independent model tester of this fix found two faults in it. A gateway's reply above 2 MiB still came first, because it enters the output on another path.
And the message left before the commit, although a script can derive a key's name from another client's uncommitted write. It is now held and dropped with the reply.
A direct address with `REDIRECT` has no such reply on the receiving connection, so it sends the message at the commit, as it does the reply. Two connections have no common order anyway.

**Tests.** `clients/own_script_write_is_invalidated_after_reply`, `clients/script_invalidation_shows_uncommitted_value` and `test_own_write_of_an_unlisted_key_is_invalidated_before_its_reply`.

**Cost.** A tracking connection gets one more message for each script that writes.
