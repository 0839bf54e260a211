# A TLS reconnect storm never ended

## Problem

Of 12,000 clients with a connect timeout of 2 s, 553 got a connection to one node, and then none. The handshake steps waited in one unbounded FIFO.
Once that was longer than the timeout, every step that ran belonged to a client that had left, or whose second step would queue behind all first steps.
At `max_clients`, which waiting connections count toward, `cluster status` was refused too.

## Decisions

| Choice | Why, and what was rejected |
|---|---|
| Later steps first | A begun handshake has cost its signature. The rank is the step's index and not just "first or later": after a HelloRetryRequest the expensive step is the second, and third steps would queue behind it. |
| Newest first | The oldest client is about to leave. A FIFO with a deadline would have to guess the clients' timeout. The cost is that an early client waits for the whole burst. |
| A closed socket's step is removed | Only while the server has yet to answer a ClientHello. Later, the last flight may carry a request from a client that sends and closes. |
| A bound of 64 MiB, which drops the step that would run last | A short queue would reset clients that have a long timeout and no retry. With the two rules above, a long one does no harm. |
| Tickets, with a random key for each loaded context | A reload then invalidates them without further code. A key for the whole cluster would also help after a node's crash, but needs distribution, rotation and revocation, and was not built. |
| A deadline in each ticket | OpenSSL does not verify the client's certificate again, and TLS 1.3 renews tickets without limit. The deadline is the earliest expiry in the verified chain, or 12 hours. |
| The chain is built at load | `SSL_MODE_NO_AUTO_CHAIN` alone would stop sending an intermediate that is only in `ca_file`. |
| Up to 256 connections beyond `max_clients`, whose first command must be `KEELKV` | An operator's port would need new configuration and firewall rules. A reserve without that check would be filled by the applications. |

## Results

`bench/tls_storm.py`, ECDSA, one run each. **These are noisy:** the machine had a load average of 55 to 85 on 32 cores, and handshake threads have a low priority.

| | Connected | Attempts | Time | Other clients' write p99: before, during, worst 0.5 s |
|---|---|---|---|---|
| 0.4.0 | 4,084 | 48,050 | Stopped at 45 s | 7.7, 104, 4,105 ms |
| Now | 12,000 | 12,635 | 15.4 s | 9.4, 44, 155 ms |

Those runs had an unpipelined load beside the storm. At a load average of 140 to 170, two of three such runs had a p99 of 5 s and timeouts, and took 41 s and over 45 s (9,891 clients; a tracer was attached briefly).
In the third, the worker waited for a core half of the time and for a lock 2% of it. 64 unpipelined connections cannot carry 10,000 requests/s once each takes 6 ms, which is the probable cause.
The benchmark now pipelines. Two runs at a load average of 105 to 120 took 30 s and 20 s, without errors, and the other clients' p99 rose 2.0 and 3.0 times.
The worker still accepts the connections and creates their `SSL` objects.

With RSA-4096 and the node on one core, 0 to 18 of 2,000 clients had connected in 90 s. All now do in 22 s, with 8,188 attempts; without a timeout they had needed 28 s.
Those clients offer no tickets. The changes were not measured one by one.

**Tests.** `HandshakeQueueTest.*`, `tests/integration/server/test_connection_storms.py`.

**Cost.** A ticket for each handshake, and one branch for each read. A client beyond `max_clients` gets its error with its first command or after 2 s, and no longer at once.
Applications that keep retrying at the limit compete with the operator for the reserve, each for one handshake.

## On an idle machine

Three alternating runs of `bench/tls_storm.py` on a 32-vCPU EPYC guest without steal, at 90192ce0.

| | All 12,000 clients connect in | Other clients' write p99 before | In the storm | In its worst 0.5 s |
|---|---|---|---|---|
| 0.4.0 | 12.3, 12.3, 13.0 s | 2.8-2.9 ms | 9.9, 8.2, 8.3 ms | 30, 26, 21 ms |
| Now | 12.4, 13.0, 12.0 s | 2.8 ms | 11.3, 7.4, 5.6 ms | 18, 19, 18 ms |

**This run does not separate the releases.** No client timed out in either, so the queue never grew to the 2 s at which 0.4.0 collapses. The benchmark's own clients probably set the rate.
The collapse and its fix show only where the node is short of CPU time, as in the runs above and in the regression script. The other clients' p99 rises 2.0 to 4.1 times, so **the target of 2 is missed**. The cause was not traced.
