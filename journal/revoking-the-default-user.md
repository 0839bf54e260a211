# A leaked password of `default` could not be revoked

**Found by** an independent model tester who followed the manual: a new password, and then `CLIENT KILL USER default`.

**Symptom.** A node that was cut off meanwhile kept its connections, and a router that was cut off resumed its clients from their tickets. Both had all rights.

**Cause.** Only a new user ID ends connections and tickets on every node, and only a deletion gave one. `default` cannot be deleted.

| Option | Outcome |
|---|---|
| Every `reset` gives a new ID | Rejected. `ACL SETUSER name reset on ...` is how scripts provision a user, and each run would close its connections. |
| A ticket ends when its password is removed | Rejected. After a routine rotation, the next failure of an endpoint would reach the router's clients. |
| `default` gets a new ID when it leaves the state of `reset` | Chosen. Its connections have had no rights in that state, so no working client is closed. |

**Test.** `test_connections_of_default_do_not_outlive_its_reset`.

**Cost.** None.
