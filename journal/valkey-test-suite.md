# Valkey's own test suite

KeelKV passes 1,861 to 1,864 (98.2%) of the 1,895 tests that Valkey 9.1.0's suite can run against an external
one-shard cluster. They are in `unit/type/{string,incr,hash,list,list-3,set,zset,stream,stream-cgroups}`
and `unit/{expire,hashexpire,keyspace,multi,scan,scripting,protocol,bitops,bitfield,pubsub}`. In a
checkout of Valkey, for each of those:

```
keelkv local up --directory /tmp/suite --shards 1 --base-port 7000 --site-delay-ms 0 --detach
./runtest --host 127.0.0.1 --port 7000 --cluster-mode --singledb --ignore-encoding --ignore-digest \
  --durable --single unit/type/string --tags "-needs:debug -needs:repl -repl -needs:save \
  -needs:config-maxmemory -needs:config-resetstat -needs:reset -needs:pfdebug -slow"
```

| Failures | Tests | Reason |
|--:|---|---|
| 16 | `scripting`: "Timedout ..." (3 tests in 4 variants); `multi`: "... and script timeout" | They expect `BUSY` and `SCRIPT KILL`. |
| 5 | `expire`: those that set `import-mode`; `hashexpire`: "Zero is a valid ttl in HFE" | No `import-mode` |
| 2 | `hash`: "Hash ziplist of various encodings" | They expect insertion order from a hash with a 64 KiB value. |
| 2 | `list`, `bitops`: "... increase dirty" | No `rdb_changes_since_last_save`: every change is already saved. |
| 1 | `hashexpire`: "HSETEX is not replicating validation arguments" | It reads Valkey's replication stream. |
| 0 or 1 | `hashexpire`: "COPY Preserves TTLs" | It expects a copy to have exactly the same `MEMORY USAGE`. The deadlines are preserved. |
| 0 or 1 | `hashexpire`: "HGETEX ... generates hexpire keyspace notification" | `INFO` shows a sample of committed statistics, which can lag. |
| 1 | `scripting`: "not enough good replicas" | No `min-replicas-to-write`: a write always needs two sites. |
| 1 | `multi`: "AUTH errored inside MULTI will add the reply" | `requirepass` is not a runtime parameter; use `ACL SETUSER`. |
| 1 | `keyspace`: "pattern matching very long nested loops" | Valkey gives up on a pattern with 50,000 stars. KeelKV returns the matching key. |
| 1 | `protocol`: "HELLO and availability-zone" | The zone is the node's site, and cannot be set. |
| 1 or 2 | `protocol`: "Protocol desync regression test" #2 and #4 | They expect the error only after 64 KiB, so the result depends on timing. |

A run after the rewrite of the [command executor](executor.md), on a busy machine, gave the lowest count, and no new kind of failure except that of `INFO`.

On the cluster endpoint of a one-shard cluster, `list`, `zset`, `stream`, `stream-cgroups`, `scripting`, `expire`, `keyspace`, `scan`, `pubsub` and `multi` failed the same tests
as the direct port in the same run, and one more: `CLIENT INFO` counts at most 1,024 watched keys, because the primary holds them.

Outside that set, `unit/geo` passes 70 of 71 (a polygon search returns the same members in another order), `unit/sort` passes 18 of 18, `unit/hyperloglog` 18 of 19 (the cached count), and
`unit/functions` 72 of 89. Of those 17, three need `BUSY` and one reads a missing `INFO` field. The
others expect another error message, or that a library's top-level code cannot use the standard
libraries.
