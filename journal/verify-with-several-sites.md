# `migration verify` failed with the addresses of several sites

**Found by** an independent model tester of the operator's tools.

**Symptom.** With two site addresses in `--address`, it always reported that a primary or a slot had moved.

**Cause.** It compared the primaries' addresses before and after each scan. Each refresh of the topology asks the next node, and each site lists its own gateways.

**Fix.** For KeelKV it compares which slots share a shard, because a `SCAN` cursor is valid on every copy. A source's addresses are still compared. There is no cost.

**Test.** `migration/verify_fails_on_several_site_addresses`.
