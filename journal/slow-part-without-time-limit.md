# Bug: a slow part of a block stopped its shard without a time limit

| | |
|---|---|
| Symptom | A block with 300 intersections on one shard and a `GET` on another took 33.8 s, while writes of unrelated keys got `UNAVAILABLE`. |
| Found by | A model tester, before any release |
| Cause | The offload thread saw `PREPARE` or `READ` as one command, which has no time limit. |
| Fix | A part with several commands has the time limit of a block. |
| Not fixed | One large command in a request across shards runs on the offload thread, and not in a fork, so it delays its shard: 1.45 s for a union of 1.5 million members. A fork's result becomes a record group, which can hold neither a lock nor a decision. |
| Test | `endpoint/slow_part_stops_shard`. `endpoint/large_command_across_shards_stops_shard` is an expected failure. |
