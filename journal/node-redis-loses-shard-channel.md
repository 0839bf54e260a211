# node-redis loses a moved shard channel (open)

Found by an independent model tester of clients.

**Symptom.** After a resharding, node-redis 6.4 got no further message of some shard channels, and emitted no error. With 40 channels and several busy clients in one process,
5 of about 30 reshardings lost 2 to 4 channels. With one client, none of 17 did.

**Cause.** When a slot moves, the server sends an unsolicited `sunsubscribe`, as Valkey does. If the connection has any command in flight, the client takes that message for the command's reply,
and forgets the move. Moves follow each other within about 80 ms, so the client's own resubscription can cross the next one.

**Options.** These were judged from the client's source, and not built.

| Option | Why it is worse |
|---|---|
| Keep the subscription on the old port, which receives every message anyway | `sUnsubscribe` looks for the listener at the slot's new owner. The application could then never leave a moved channel. |
| Close the connection | The client would resubscribe and follow `MOVED`, but not with the documented `reconnectStrategy: false`. It would then lose the channels that stayed too. |
| Repeat the `sunsubscribe` after the next reply | The server cannot tell whether the client has handled the first. If it has, it subscribes again with undefined listeners. |

**Test.** `clients/node_redis_loses_moved_shard_channel` is an expected failure.
