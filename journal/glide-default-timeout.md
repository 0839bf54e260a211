# GLIDE's default timeout expires in some failovers (open)

**Found by** an independent model tester of site addresses. `clients/glide_times_out_when_other_site_pauses` shows it in some runs.

**Cause, not traced.** GLIDE waits 250 ms, and a lease adapts between 120 and 300 ms. The script passed on an idle machine, which made it look fixed, and lost 4 requests in 8 pauses on a busy one, where leases grow.

**Not tried.** A default `lease_duration` below 250 ms would cause more needless failovers. The manual recommends `requestTimeout: 1000`.
