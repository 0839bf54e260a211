# Go and Java clients

## Problem

The manual recommended settings for five clients that no test ran. The tests may install only what Debian, conda-forge or npm packages.

| Client | Package |
|---|---|
| go-redis | Debian 12 and 13 have nothing newer than version 5. |
| rueidis, Jedis, Lettuce | None in Debian 12, its backports, Debian 13 or conda-forge |

So `tests/clients` runs go-redis 5, and the manual's untested settings are gone. Version 5 accepts only the six-element `COMMAND` rows of Redis 5. It therefore never
gets a slot map, sends each command to a random node and follows `MOVED`. That tests redirections, but says little about the current client.

## One run of the current versions

go-redis 9.24.1, rueidis 1.0.81 and Jedis 8.1.0 were built from their sources, outside this repository, and took the place of the usual clients in `test_stock_clients.py`
and `test_site_addresses.py`. They had default settings, except for timeouts of 1 s in go-redis with tokens and idle connections. After each increment, a second rueidis client read the counter through its cache
until it was current. The machine was heavily loaded.

| Address | Scenario | go-redis | rueidis | Jedis |
|---|---|---|---|---|
| Site | Another site is isolated, killed, paused and shut down | Exact, no error | The same | The same |
| Site | The gateway's node restarts, and the cluster is resharded twice | Exact, no error | The same | The same |
| Site | The gateway's node crashes and returns | 6 errors | 192 errors | No error, but 6 increments applied twice |
| Direct | A handover and a crash | Continues | Continues | Continues |
| Direct | Resharding | Exact, no error | The same | The same |
| Direct | 100,000 increments with tokens, across seven crashes and three pauses | Exact | Exact | Exact |

rueidis's cache became current after every one of about 190,000 increments. That took at most 0.6 s on a site address, and 16 s on a direct address under pauses.
The last row took go-redis about three minutes, with timeouts from the paused nodes.

## The version in `HELLO`

redis-py enables its cache only if `HELLO` names the server `redis` and at least version 7.4.0. KeelKV reported 7.2.4 there, in the belief that Valkey does.

| | `HELLO` | `redis_version` in `INFO` |
|---|---|---|
| Valkey 9.1 | `valkey` 9.1 | 7.2.4 |
| KeelKV, until this was [undone](redis-py-cache-hangs.md) | `redis` 7.4.0 | 7.2.4 |

A client that selects features by `HELLO` already gets a higher number from Valkey, whose commands KeelKV has. One that reads `INFO` still sees the same as on Valkey.
Reporting 9.1 as `redis` would promise the commands of Redis 8, and reporting `valkey` makes redis-py refuse its cache.
