# Speed of each command family

```
PYTHONPATH=tests:bench python3 bench/command_families.py [FAMILY...]
```

This run predates [forks](large-commands.md), which take the commands on huge keys off the worker and make `COPY` constant-time.

The table gives the primary's CPU time for one command, in microseconds, beside Valkey 9.1's. KeelKV
runs with three sites, so its writes include building the log record and sending it to three log nodes;
Valkey runs with durability off. The CPU of replicas and log nodes and the commit wait are not included.
A speedup above 1 means that KeelKV uses less.

"Small" is 1,000 keys of 16 elements, and "huge" is 2 keys of 200,000 elements (strings: 128 bytes and
1.6 MB). 32 connections send batches of 256 commands; commands whose cost grows with a huge key are sent
singly. `k` and `j` are keys, `n` is an element index and `r` a random number.

Each figure is the median of three alternating rounds of 0.2 s at commit `55b2538`, on six vCPUs of a
32-vCPU AMD EPYC guest that was heavily loaded by other work. Between runs, most ratios moved by up to
40%, and those of megabyte values by several times, so only differences well above that are meaningful.

| Slower than Valkey | Why ([journal](command-handlers.md)) |
|---|---|
| Writes of large values: `BITOP`, `PFMERGE`, `SUNIONSTORE` | The whole result is logged and sent to three log nodes. |
| Very cheap writes: `INCR`, `MSET`, `SETRANGE`, `SETBIT`, `COPY` of a small key, adding and removing one member of a huge key | The effect, undo record, digest and replication cost more than the command itself. |
| `XADD` | A stream is stored as a sorted set, which is not specialized for appends. |
| `GET` of megabytes | The value is copied into the reply buffer before it is sent. |
| Lua loops that call library functions | Each read-only table adds a lookup. |
| Errors that a handler raises, such as `WRONGTYPE` (about 4 µs against 1) | They are C++ exceptions. `MOVED`, arity errors and unknown commands are not. |

| Command | KeelKV, small (us) | Valkey | Speedup | KeelKV, huge (us) | Valkey | Speedup |
|---|--:|--:|--:|--:|--:|--:|
| `GET k` | 0.60 | 1.10 | 1.83 | 1408 | 730 | 0.52 |
| `STRLEN k` | 0.46 | 0.82 | 1.80 | 0.52 | 0.92 | 1.78 |
| `GETRANGE k n n` | 0.54 | 1.08 | 2.02 | 0.72 | 1.31 | 1.81 |
| `SETRANGE k n x` | 1.44 | 1.19 | 0.83 | 1.48 | 1.25 | 0.85 |
| `SET k:s r` | 1.10 | 1.36 | 1.24 | 1.03 | 1.10 | 1.07 |
| `SET k:s r EX 900` | 1.16 | 1.84 | 1.59 | 1.12 | 1.59 | 1.42 |
| `INCR k:n` | 1.18 | 0.90 | 0.76 | 1.06 | 0.93 | 0.88 |
| `INCRBYFLOAT k:f 0.5` | 2.31 | 2.82 | 1.22 | 2.35 | 2.43 | 1.03 |
| `MSET k:s 1 j:s 2` | 1.82 | 1.74 | 0.96 | 1.52 | 1.74 | 1.15 |
| `MGET k:s j:s` | 0.70 | 1.46 | 2.08 | 0.60 | 1.23 | 2.07 |
| `COPY k k:c REPLACE` | 2.29 | 2.11 | 0.92 | 22652 | 53975 | 2.38 |
| `DUMP k` | 2.10 | 3.11 | 1.48 | 22173 | 40636 | 1.83 |
| `KEYS *1` | 65.52 | 163.99 | 2.50 | 13.15 | 16.62 | 1.26 |
| `EXISTS k` | 0.51 | 0.78 | 1.54 | 0.57 | 0.87 | 1.51 |
| `TYPE k` | 0.52 | 0.91 | 1.76 | 0.43 | 0.82 | 1.92 |
| `EXPIRE k 9000` | 1.00 | 1.31 | 1.32 | 0.86 | 1.34 | 1.57 |
| `TTL k` | 0.50 | 0.87 | 1.73 | 0.47 | 0.82 | 1.75 |
| `SET k:s 1; DEL k:s` | 1.00 | 1.25 | 1.25 | 0.98 | 1.20 | 1.23 |
| `RANDOMKEY` | 1.08 | 2.04 | 1.88 | 0.75 | 0.73 | 0.97 |
| `SET k:s 1; RENAME k:s k:r` | 1.51 | 1.62 | 1.07 | 1.24 | 1.58 | 1.27 |
| `SCAN 0` | 1.07 | 2.88 | 2.70 | 1.04 | 1.54 | 1.48 |
| `HGETALL k` | 1.33 | 6.71 | 5.05 | 11207 | 43763 | 3.91 |
| `HGET k fn` | 0.61 | 1.28 | 2.09 | 1.00 | 1.80 | 1.79 |
| `HSET k fn r` | 1.19 | 1.28 | 1.08 | 1.56 | 2.12 | 1.36 |
| `HINCRBY k fn 1` | 1.31 | 1.86 | 1.42 | 1.92 | 2.18 | 1.13 |
| `HMGET k fn f0 f1` | 0.68 | 1.97 | 2.90 | 1.16 | 2.38 | 2.06 |
| `HRANDFIELD k` | 0.54 | 1.16 | 2.17 | 1.14 | 4.70 | 4.13 |
| `HSET k xn 1; HDEL k xn` | 1.11 | 1.72 | 1.54 | 1.40 | 1.40 | 1.00 |
| `HSCAN k 0` | 1.14 | 6.58 | 5.79 | 1.09 | 3.23 | 2.98 |
| `HEXPIRE k 9r FIELDS 1 fn` | 2.14 | 2.81 | 1.31 | 2.86 | 4.78 | 1.67 |
| `LRANGE k 0 -1` | 1.03 | 2.88 | 2.79 | 5892 | 25325 | 4.30 |
| `LPOS k none` | 0.84 | 1.74 | 2.08 | 2354 | 9179 | 3.90 |
| `LREM k 0 none` | 0.76 | 1.80 | 2.38 | 2034 | 8716 | 4.29 |
| `SORT k LIMIT 0 10` | 1.87 | 3.88 | 2.08 | 17427 | 35255 | 2.02 |
| `RPUSH k n; LPOP k` | 1.07 | 1.36 | 1.27 | 1.30 | 1.40 | 1.08 |
| `LPUSH k n; RPOP k` | 1.25 | 1.32 | 1.06 | 1.39 | 1.38 | 0.99 |
| `LINDEX k n` | 0.63 | 1.33 | 2.10 | 1.35 | 8.02 | 5.94 |
| `LSET k n n` | 1.44 | 1.46 | 1.02 | 5.73 | 7.54 | 1.32 |
| `LRANGE k 0 9` | 0.81 | 2.46 | 3.05 | 0.86 | 2.48 | 2.88 |
| `LMOVE k k LEFT RIGHT` | 1.79 | 2.08 | 1.16 | 1.94 | 2.30 | 1.19 |
| `LPUSH k n; LTRIM k 0 -2` | 1.17 | 1.39 | 1.19 | 1.41 | 1.47 | 1.05 |
| `SMEMBERS k` | 0.86 | 4.14 | 4.82 | 10660 | 30638 | 2.87 |
| `SINTER k j` | 1.82 | 6.61 | 3.64 | 61511 | 96559 | 1.57 |
| `SUNION k j` | 1.80 | 8.31 | 4.62 | 43006 | 123954 | 2.88 |
| `SDIFF k j` | 1.71 | 4.00 | 2.35 | 55781 | 62571 | 1.12 |
| `SUNIONSTORE k:u k j` | 5.96 | 7.97 | 1.34 | 111035 | 94812 | 0.85 |
| `SISMEMBER k mn` | 0.63 | 1.25 | 1.98 | 1.30 | 1.60 | 1.23 |
| `SADD k xn; SREM k xn` | 1.19 | 1.56 | 1.31 | 1.82 | 1.55 | 0.85 |
| `SRANDMEMBER k` | 0.66 | 1.18 | 1.78 | 1.34 | 5.63 | 4.20 |
| `SSCAN k 0` | 0.93 | 3.40 | 3.67 | 1.02 | 2.76 | 2.69 |
| `SPOP k; SADD k mr` | 1.76 | 1.75 | 1.00 | 2.27 | 4.14 | 1.82 |
| `ZRANGE k 0 -1 WITHSCORES` | 1.90 | 4.77 | 2.51 | 15599 | 74366 | 4.77 |
| `ZUNIONSTORE k:u 2 k j` | 12.30 | 13.37 | 1.09 | 162393 | 619527 | 3.81 |
| `ZINTER 2 k j` | 3.51 | 13.41 | 3.82 | 200460 | 946866 | 4.72 |
| `ZADD k r mn` | 1.56 | 2.22 | 1.43 | 1.77 | 3.05 | 1.73 |
| `ZINCRBY k 7 mn` | 1.53 | 2.25 | 1.47 | 2.71 | 6.64 | 2.45 |
| `ZSCORE k mn` | 0.66 | 1.47 | 2.23 | 0.98 | 2.25 | 2.29 |
| `ZREVRANK k mn` | 0.75 | 1.65 | 2.21 | 0.94 | 6.37 | 6.76 |
| `ZRANGE k n n` | 0.78 | 1.65 | 2.10 | 1.42 | 5.83 | 4.10 |
| `ZRANGE k r inf BYSCORE LIMIT 0 10 WITHSCORES` | 1.49 | 4.85 | 3.26 | 3.31 | 11.56 | 3.50 |
| `ZCOUNT k 0 r` | 0.75 | 1.80 | 2.42 | 2.00 | 5.70 | 2.86 |
| `ZADD k -1 x; ZPOPMIN k` | 1.35 | 1.62 | 1.20 | 1.91 | 1.58 | 0.83 |
| `XRANGE k - +` | 2.92 | 12.09 | 4.14 | 36408 | 118886 | 3.27 |
| `XLEN k` | 0.61 | 0.99 | 1.62 | 0.81 | 0.97 | 1.20 |
| `XRANGE k - + COUNT 10` | 1.95 | 9.14 | 4.70 | 2.18 | 8.00 | 3.67 |
| `XREAD COUNT 1 STREAMS k 0` | 1.79 | 4.48 | 2.50 | 3.03 | 4.57 | 1.51 |
| `XADD k:a * field r` | 3.93 | 2.84 | 0.72 | 2.86 | 2.11 | 0.74 |
| `XADD k:b MAXLEN 100 * field r` | 4.86 | 3.41 | 0.70 | 4.06 | 8.74 | 2.15 |
| `GEOSEARCH k FROMMEMBER mn BYRADIUS 5 km ASC COUNT 10` | 2.45 | 5.34 | 2.18 | 2603 | 12432 | 4.78 |
| `GEOADD k 10.r 40.r mn` | 1.66 | 2.32 | 1.40 | 2.62 | 3.02 | 1.15 |
| `GEOPOS k mn` | 3.02 | 3.70 | 1.23 | 4.27 | 4.10 | 0.96 |
| `GEODIST k mn m0` | 1.03 | 2.03 | 1.97 | 2.18 | 2.26 | 1.04 |
| `BITCOUNT k` | 0.48 | 0.85 | 1.79 | 38.02 | 74.44 | 1.96 |
| `BITOP XOR k:x k j` | 2.60 | 2.24 | 0.86 | 16909 | 288 | 0.02 |
| `GETBIT k n` | 0.50 | 1.09 | 2.17 | 0.52 | 0.74 | 1.41 |
| `SETBIT k n 1; SETBIT k n 0` | 1.47 | 1.03 | 0.70 | 1.31 | 1.01 | 0.77 |
| `BITFIELD k INCRBY u8 n 1` | 1.60 | 1.70 | 1.06 | 1.43 | 1.64 | 1.15 |
| `PFCOUNT k j` | 4.54 | 4.50 | 0.99 | 27.85 | 27.04 | 0.97 |
| `PFMERGE k:m k j` | 26.16 | 46.48 | 1.78 | 93.43 | 19.40 | 0.21 |
| `PFADD k kn` | 0.56 | 1.12 | 2.00 | 0.51 | 0.94 | 1.86 |
| `PFCOUNT k` | 0.85 | 0.90 | 1.05 | 0.52 | 0.88 | 1.70 |
| `EVAL "return #redis.call('hvals', KEYS[1])" 1 k` | 6.15 | 11.17 | 1.82 | 144660 | 161422 | 1.12 |
| `EVAL "return 1" 0` | 1.10 | 2.51 | 2.28 | 0.96 | 2.61 | 2.73 |
| `EVAL (3 hash writes)` | 5.93 | 9.51 | 1.60 | 5.69 | 9.96 | 1.75 |
| `EVAL (200 iterations)` | 16.47 | 14.19 | 0.86 | 12.75 | 16.47 | 1.29 |
| `EVAL (cjson)` | 5.96 | 6.50 | 1.09 | 5.46 | 6.02 | 1.10 |
| `EVAL (gsub)` | 2.77 | 3.02 | 1.09 | 2.99 | 3.32 | 1.11 |
