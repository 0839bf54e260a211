# node-redis waited without a limit for a crashed node

Found by a failure of `test_tokens_count_100000_increments_exactly[node-redis]` on a busy machine.

## Symptom

After a site's crash, the cluster elected new primaries in 150 ms, but the client with the documented settings sent nothing for 120 s and reported no error.

## Cause

node-redis 6.4 connects to each newly listed node as part of a topology refresh, retries that without a limit, and starts no other refresh meanwhile.
If that node crashes just after it was listed, every request waits for its return. The application replaces its client only after an error, so it never did.
A mock server that listed a closed port once reproduced the hang. The failed run has no trace of the client, so its cause is inferred from that.

## Fix

The documented settings include `reconnectStrategy: false`, so the refresh fails and the application replaces the client. The server cannot
fix the default settings: its topology was right when it was sent, and the client sends nothing afterwards.

## Tests

`test_node_redis_leaves_a_primary_that_crashes_during_discovery` crashes the primary inside the refresh. Its case with default settings is an expected failure.

## Cost

A closed connection is not reopened, so requests to that node fail until the application replaces the client.

## Review

An independent model reviewer read the client's source and could not refute the argument. A refresh awaits all its new connections, and later refreshes join it.
Every topology must list some node, which can crash next, so only a proxy or an address that moves between machines would help.
The test covers the first refresh of a new client. The hang of a running client remains inferred.
