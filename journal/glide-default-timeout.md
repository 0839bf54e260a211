# GLIDE's default timeout expires in some failovers (open)

**Found by** an independent model tester of site addresses. `clients/glide_times_out_when_other_site_pauses` shows it in some runs.

**Cause.** GLIDE waits 250 ms, and a lease adapts between 120 and 300 ms. A node requests the longest in its first 3 s, and for 10 s after a renewal that was 75 ms late.

| `log.lease_duration` | Five runs of 8 pauses, at a load average of 70 to 100 on 32 cores |
|---|---|
| The default | Each lost 4 requests in its first pause, just after the start, and none in the other seven. |
| 120 ms | No request failed. |

**Why the default stays.** A node with late renewals needs the long lease, or it loses its shards without having failed. A shorter first lease would pass the script, but leave that case.
The manual recommends `requestTimeout: 1000`.

## Through a router

`bench/router_faults.py --glide --rate 2000 --repeats 3 --delay 4` runs a default GLIDE client beside the load. These runs were on a shared machine, at a load average of about 100 on 32 cores, so they are no published figures.

| Fault | The load's longest wait (ms): median, maximum | Runs with an error of GLIDE |
|---|---|---|
| None | 52, 56 | 0 of 3 |
| The router's endpoint crashes; stops; is drained | 55, 55; 64, 70; 44, 52 | 0 of 9 |
| Another site's data node crashes; a log node crashes | 49, 65; 53, 99 | 0 of 6 |
| The endpoint pauses; its site pauses | 150, 191; 162, 181 | 0 of 6 |
| Its site is isolated; another site is | 160, 177; 155, 158 | 0 of 6 |

Twelve further runs of silent faults with `--delay 0` had no error either, and waits of up to 195 ms. GLIDE's start takes long enough that they may have missed a node's first 3 s.

An earlier series on the same machine had errors in 12 of 18 runs, **also in two of three without any fault**, whose longest waits were about 350 ms. A repeat with such stalls showed no event in any node's log.
They did not return when the threads were sampled, so their cause is unknown. Other builds and tests were running in both series.

The router's own wait is therefore not the cause, and stays. What remains is a stall of the machine, or a silent node whose lease has grown to 300 ms.
`tests/clients/test_router_faults.py` accordingly allows the default client only timeouts, and a client with a long timeout no error at all.
