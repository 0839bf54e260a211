# GLIDE's default timeout expires in some failovers (open)

**Found by** an independent model tester of site addresses. `clients/glide_times_out_when_other_site_pauses` shows it in some runs.

**Cause.** GLIDE waits 250 ms, and a lease adapts between 120 and 300 ms. A node requests the longest in its first 3 s, and for 10 s after a renewal that was 75 ms late.

| `log.lease_duration` | Five runs of 8 pauses, at a load average of 70 to 100 on 32 cores |
|---|---|
| The default | Each lost 4 requests in its first pause, just after the start, and none in the other seven. |
| 120 ms | No request failed. |

**Why the default stays.** A node with late renewals needs the long lease, or it loses its shards without having failed. A shorter first lease would pass the script, but leave that case.
The manual recommends `requestTimeout: 1000`.
