# A late request of a killed import overwrote newer writes

**Found by** a model review of [late-import-requests.md](late-import-requests.md).

**Symptom.** An `import` or `restore` was killed while the network held one of its requests. A client then wrote the key, and the request replaced or deleted that acknowledged value. Function libraries were reverted in the same way.

**Cause.** Only the tool itself could cancel its requests.

**Fix.** The tool watches the keys of a batch, waits for the replies, and sends each write with `IFWATCHED key`. The primary refuses it unless that connection's watch of that key is intact.
Every write that follows the tool's exit also follows the `WATCH`, so no clock is involved. A failover, a slot move, a `FLUSHALL` or a change of a library refuses all such requests. A running tool repeats them.

| Rejected without building it | Reason |
|---|---|
| A deadline in each request | A write between the kill and the deadline would still be overwritten. |
| `WATCH` with `MULTI` | `EXEC` ends all watches and covers one slot, so each slot of a batch would need two round trips. |
| Compare the key's value | It misses a client that writes the same value again. |

A late request can still apply to a key that nobody has changed, as any write of unknown outcome can.

**A wrong first version** omitted the key from the copy of a request that runs on another thread, so a slow request that had waited ran unchecked. An independent model reviewer showed that with `store/ifwatched_ignored_by_request_that_waited`.

**Tests.** `tests/integration/test_killed_transfers.py`, for each kind of request of both tools.

**Cost.** One `WATCH` for each key, and one round trip for each batch. The user needs `+watch +unwatch`. [written-key-blocks-repair.md](written-key-blocks-repair.md) covers keys that clients keep writing.
