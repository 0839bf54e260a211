# One client's refusal hid another's missed slot moves

Found by the model that made [the fix](refusal-for-each-shard.md) that caused it.

**Symptom.** A slow `FLUSHALL` that spanned a resharding got no error, if another client of its host had just repeated that command after a refusal.

**Cause.** The shards let older connections pass unless a record showed a command from before the moves. Only the first shard kept such records, and a restart or a move of its copy lost them.

**Fix.** Every shard keeps them, and the query goes to every node with a copy. It carries the connection's age, and fails if a copy of a shard with slots has started since the connection was opened.

**Limit.** The record of a closed connection lasts ten minutes.

**Cost.** A client that keeps its connections gets one error from each shard in those further cases. These commands take a mutex on every shard.
An independent model reviewer showed that this includes a client's own completed command from before the resharding: `topology/repeated_flushall_fails_once_per_shard` is an expected failure.
The fix stays, because it replaces a wrong answer with errors. Taking equal command counts on all shards as proof of completion was rejected: two slow clients that began with different shards give the same counts.

**Test.** `tests/regression/topology/refused_client_hides_slow_fan_out.py`.
