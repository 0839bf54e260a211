# Bug: a script without declared keys read stale keys on a replica

**Found by** an independent model tester of clients and site addresses.

**Symptom.** An isolated former primary returned an overwritten value to `EVAL ... 0` on a new connection, which had not sent `READONLY`.

**Cause.** A replica answers requests without keys, and then admitted every key that the script used.

**Fix.** Without `READONLY`, a script's command with keys gets `CLUSTERDOWN` on a replica, which makes clients fetch the topology.

**Tests.** `tests/regression/clients/keyless_script_reads_stale_key_without_readonly.py`.

**Cost.** Such a script needs `READONLY` to run on a replica.
