# Site addresses as clients see them

## Problem

Earlier benchmarks let every client reach every primary without delay, and poll the topology after a failure. Real clients run in all three sites, and stock
libraries do not poll. This entry has the benchmark that models that, and compares direct clients, [forwarding](forwarding.md) and [early replies](early-replies.md).

## The benchmark

Each generator thread has a client for each site. Connections to other sites pass through the cluster's relay, so an isolation cuts them, and any version of the server can be measured.

| Which site sends a request | Outcome |
|---|---|
| One site for each thread | Not built. A thread uses few shards, so the share of remote requests would depend on the placement. |
| One site for each player | Not built. Every pipelined batch would split into three, which changes the peak's cost for a reason other than distance. |
| **The sites take turns with whole batches** | The same batches and connection count as before. Each key is also checked through all three sites. |

With the relay's default three threads, direct clients at density had a write p99 of 1,141 ms, and 9.0 ms with six. At the peak it was 20.7 against 11.0 ms. The first figures would have
credited site addresses with a gain that was the relay's overload, so these scenarios use six threads for every kind of client. The relay still adds more to the tail of direct clients, whose 2,400
connections it carries.

## Another site fails

Nine virtual machines: a data node, a log node and a client machine in each site, with round trips of about 2 ms. Sites b and c each ran 5,000 game operations/s, and
redis-py 7.4, ioredis 6.2, node-redis 6.4 and GLIDE 2.6 with 24 counters each, about 12,000 increments/s together. Each client had one address, default settings and no tokens.

| Fault in site a | Times | Longest wait (ms) | Errors | Increments applied twice |
|---|---|---|---|---|
| The site goes silent | 3 | 173, 156, 180 | 0 | 0 |
| Its data node is killed | 34 | 80 | 0 | 0 |
| It hands over its primaries | 34 | 68 | 0 | 0 |
| Its data node is paused for 0.7 s, every 2 s | 34 | **360** | **297 timeouts in GLIDE** | 0 |

The last row misses the target of 200 ms. After a pause, the node asks for the longest lease of 300 ms, and this run moved a primary back to it at once. GLIDE gives up after 250 ms;
each of those increments was applied once.

With version 0.2 and direct addresses, on six machines, the first three clients were still waiting 25 s after the site went silent, and GLIDE had 632 errors in two such faults.
That run also found [a stall of a second](silent-catch-up-peer.md) in both versions.

## Checked histories

`pytest --site-clients` adds the clients of all three sites to every checked load. Its first run, with 10 million operations and 336 faults, had violations in three tests: after a failover, a repeated read
showed newer state than the script that followed it in its pipeline. The second run found a gateway that never served again, after its own copy had led for 14 ms. [forwarding.md](forwarding.md) has the design that resulted.
After both fixes, ten mostly longer runs with 6.8 million operations and 261 faults passed.
