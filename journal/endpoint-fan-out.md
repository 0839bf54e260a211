# The cost of an endpoint's fan-out

## Question

**Does the throughput of a core hold when every endpoint talks to four times as many nodes?** A worker sends one packet to each peer in an iteration, so more peers mean smaller packets.
One machine cannot answer that: 24 data nodes with two workers each, their log nodes and their generators need about 100 cores.

The smallest cluster that does has 24 machines. They first run four clusters with two data nodes in each site, and then one with eight, so that both have the same processors and hosts.

## Method

Commit 6474a84e. Each virtual machine had 6 vCPUs, and ran a data node with two workers, a log node, and a generator for its own cluster endpoint. There were eight shards for each data node,
so every worker had four primaries in both layouts. `pin_threads` and `controller.spread_load` were off.

```sh
keelkv bench --address ENDPOINT --players 30000 --seed MACHINE --scatter-slots --threads 2 --connections 32 --pipeline 256 --rate R --duration 10
```

The network is a user-space tunnel with a round trip of at least 2 ms, **also within a site**. It took 0.5 to 0.8 cores of each machine. The hosts withheld a median of 0.3 to 0.8 cores from a machine,
and in every run over 1.6 cores from at least one, a different one from run to run. So the latencies say nothing about real machines. No request failed.

## Results

Rates are the mean for one machine. The other figures are medians over the 24 machines, with two data nodes in a site and then with eight.

| Load | Thousands of operations/s | Write p50; p99 (ms) | Cores of the data and the log node | Operations for each used core, with eight |
|---|---|---|---|---|
| Open loop | 40 and 40 | 24; 86 and 73; 447 | 1.07 and 1.09 | 98% |
| | 80 and 81 | 28; 96 and 91; 231 | 1.21 and 1.27 | 96% |
| | 120 and 105 of 120 | 34; 113 and 1,762; 2,248 | 1.20 and 1.19 | 88% |
| Closed loop, 8,192 requests | 199 and 82 | 41; 84 and 90; 245 | 1.38 and 1.12 | 51% |
| Closed loop, 32,768 requests, three runs | 237, 278, 259 and 122, 141, 169 | 108 to 141; 231 to 258 and 190 to 266; 352 to 512 | 1.48 to 1.59 and 1.31 to 1.38 | **64%** |

**It does not hold.** At its highest rate, a machine of the larger cluster served 56% as much, and a used core 64%, against a target of 80%. The run with 256 shards was therefore not made.

- At equal rates, the CPU time is nearly equal, although the machines sent 1.4 times as many TCP segments. So the work for each shard and stream, of which a worker has four times as many, is not what fails.
- The median data node used only 1.1 to 1.2 of its two cores at the highest rate. A connection's replies are ordered and its requests reach every machine, so all clients run at the pace of the slowest machine.
  The slowest of 24 is slower than the slowest of 6. [The first runs](scale-out.md) found the same for clients of direct addresses.
- These runs do not separate that from the tunnel's one thread, which took 0.67 to 0.70 cores in the median and up to 0.83, against 0.52 to 0.56.

I expected the packets to be the limit. The controller made 84 handovers from slow machines in the first runs, but a handover moves neither a machine's relays nor its endpoint.
What might help, and was not built: a relay in another site while the own site's is behind, and reads that bypass the relay. Machines without steal would show first whether either is needed.
