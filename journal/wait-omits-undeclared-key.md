# Bug: `WAIT` omitted the shard of an undeclared key or a token

| | |
|---|---|
| Symptom | A script wrote an undeclared key of a shard with a paused replica, and `WAIT 2 500` returned 2. |
| Found by | Two model testers, before any release |
| Cause | The endpoint recorded only the slots of a transaction's declared keys. |
| Fix | It also records the token's slot, and the call reports each undeclared key before it exports that. |
| Test | `endpoint/wait_omits_shard_of_undeclared_key` |
| Cost | `WAIT` also covers the shard of an undeclared key that was only read |
