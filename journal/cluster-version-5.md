# What release 0.5.0 cannot read

Transactions across shards, local reads and logged replies were written while 0.5.0 was unreleased, so they checked for cluster version 4. Commit 0f918434 was then
released without them. A rolling upgrade from it would have sent its nodes messages that they cannot decode. The list below comes from reading the whole difference of `src`.

| New | What 0.5.0 would do | Now |
|---|---|---|
| Locks, decisions, `PREPARE` and the other internal commands, `kIsWorkerRequest` | Refuse the commands, and as a successor ignore the locks | Version 5. Before, the endpoint answers `CROSSSLOT`, and a script's foreign key gets its old error. |
| `Progress::kReturned` | Close the link | Version 5, checked by the primary |
| Batches of a standalone connection's reads | Refuse `READ` | Version 5. Before, the reads run one after another. |
| `kOnlySeeksReceipt` | Ignore the flag, and execute a request that has stopped two nodes | Version 5. Before, the request ends as `UNCERTAIN`. |
| `source_lsn` in `ImportFinishWithOutcomes` | Fail to decode it, so no slot would move between the releases. The compact encoding has no optional fields. | The released layout is back. `ImportFinishWithCause` is a new alternative for version 5, and so is `causes:1`. |
| The two bytes before an error in a gateway's receipt | Pass them to the client | Version 5 |
| The items of local reads, and `kMayBeLocal` | A relay would not hold the reply until it is durable | Version 5 |
| ACL rules that name the new internal commands | Disable the user | Version 5 |
| `read_promise_epoch`, `TransactionStatus`, `receiver_id`, `has_observed_upgrade` | Ignore them, as Protobuf fields | Unchanged. No promise is granted before version 5, so a rollback may drop the first. |
| Replies above 1 MiB in receipts | Read them. As a primary it expires an origin above 64 MiB of replies. | Unchanged |
| Locks and decisions in an archive | `restore --replace` deleted every key and then aborted, in 5 of 5 runs. The list had missed this, and a model tester found it. | The catalog has format version 3 once the cluster requires version 5. |
| `previous-cluster-version` | | An upgrade from version 4 no longer sets it. It made a backup distrust every earlier takeover, although 0.5.0 marks them. |

**A resend at a lagging endpoint.** Nodes learn the version one by one. A router can send a transaction to an endpoint that knows version 5, and resend it to one that does not.
`CROSSSLOT` would then deny a write that has executed, so a resent write gets `UNCERTAIN` there. That also covers a write that executed while the cluster had one shard.

**Cost.** One test of a cached flag, on paths that plain requests do not take.

**Tests.** `tests/fault/test_endpoint_upgrade.py` runs routers and endpoints of both releases through an upgrade, reshardings, crashes and a rollback. `tests/released_formats/0.5.0.tar.xz` has
stored outcomes, witnesses, and an archive with parity and users. The test resends a pop whose reply 0.5.0 has stored in a snapshot, a segment and a journal.
