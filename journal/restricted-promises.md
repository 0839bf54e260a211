# Promises of 0.3.0 that the manual had restricted without a fix

**Found by** a model review that compared the manual with that of 0.3.0. All are open.

| Promise | What happens | Cause, and why it is open | Expected failure |
|---|---|---|---|
| The servers whose payloads `RESTORE` accepts also accept those of `DUMP`. | Redis 7.0 refuses every payload. One with field deadlines needs Valkey 9. | `DUMP` writes RDB version 11 or 80. Redis and Valkey encode field deadlines differently, so no payload suits both. Version 10 for the other values was not tried. | `migration/redis_7_0_refuses_dump_payload` |
| Commands behave as in Valkey. | `WATCH` reacts to other commands. | It follows the logged changes of a key, whereas each Valkey command signals its own. No change of a value is missed. No fix was tried. | `clients/watch_and_categories_differ_from_valkey` |
| ACL rules are those of Valkey. | `-@admin` allows `ROLE` and `CLUSTER REPLICAS`. | They lack the category. Both only read the topology, and adding it would take them from stored users. No fix was tried. | The same |
| An idle key is compressed if that saves an eighth and 64 bytes. | That holds only above 80% of `max_memory`. | [Small gains cost latency](compression-latency.md). | None |
