# A resumed node briefly served a deleted user

Found by an independent model tester of documented caveats.

**Symptom.** A data node was suspended with its clocks stopped, and a user was deleted meanwhile. Requests of that user that had queued on existing
connections then ran: a replica read returned data from before the deletion, and `PUBLISH` was delivered. A blocked `XREAD` on the replica even returned an entry from after the deletion. Nothing was written.

**Cause.** The lease on the users is checked against the node's own clock. The node learns of the missed time from a log node's first answer, one round trip after it resumes.

**Fix.** No local check can tell such a suspension from none. So replica reads, blocked ones too, `PUBLISH` and administrative commands wait for a clock sample that was requested after they arrived,
as reads of keys with deadlines already did. If the shard's time has gained over 1 s on the local clock (`SuspensionDetector`), they also wait for a confirmation of the users.

**Failed attempts.**

| Attempt | Result |
|---|---|
| Refuse requests until that confirmation succeeds | A step of two wall clocks looks like a suspension, so an isolated replica stopped serving early, and `test_isolated_replica_gives_no_answer_about_a_passed_deadline` failed. The wait now ends after 2 s, in which the node compares elapsed-time clocks. |
| Stamp each message between nodes with the sender's map position | It was removed, because seven runs with nine data nodes showed no leak without it, three of them with continuous publishing. Peers close their links to a silent node, and a log node answered before a new link carried a message. Nothing enforces that order. |

**Cost.** One round trip to a log node for each batch of these requests, unless `log.read_mode` is `"lease"`. When a node is cut off, they stall once for up to 1 s.
A node that reaches no log node then serves for 10 s by its own clock, as documented.

**Test.** `tests/regression/security/resumed_node_serves_deleted_user.py`. It used to pass at times, probably because the deletion reached the paused node's socket before the connection timed out. It now deletes the user later.

**Corrections.** An independent model reviewer found two gaps.

| Gap | Fix | Test in `documented` |
|---|---|---|
| If the clock had counted over 1 s of the suspension, the old samples looked like silent log nodes, and no request waited. | That second starts again when the process resumes. | `slowly_resumed_node_serves_deleted_user` |
| A single answering log node makes the shard's time unknown instead of advancing it. | Such a disagreement counts as a detection. A replica in an isolated site can therefore stall for 2 s more. | `resumed_node_in_cut_off_site_serves_deleted_user` |

## Findings of an independent model tester of this fix

If the site was cut off before the suspension, and the node's wall clock differs from its log node's by over 2 ms, the time is already disputed. `SuspensionDetector` then sees no transition at the resume.
A node that reached no log node served the deleted user too, and delivered its peers' new messages to that user's subscriber.

**Fix.** A cluster with stored users no longer trusts the local clock. Without a fresh, undisputed sample, or after a detection, a request waits up to 2 s for a confirmation of the users, and is then refused.
Peers close their channels to a suspended node, so a later message arrives on a new channel. The control thread holds up to 16 MiB of messages until a confirmation that began after the newest channel was accepted.

**Cost.** In such a cluster, a node that is cut off refuses replica reads, `PUBLISH` and administrative commands after 1 s instead of 10 s, unless it reaches a log node whose clock agrees. The first message on a new channel can wait for a round trip.

**Tests** in `documented`: `earlier_clock_dispute_hides_suspension`, `resumed_node_without_log_serves_deleted_user` and `resumed_node_delivers_to_deleted_user`.

## The first change of users

A cluster without stored users kept the old rule, so its first change, a restriction of `default`, could be missed (`resumed_node_misses_first_acl_change`). That exemption is deleted.
Keyspace events on a site address are now held like messages. No leak of those was reproduced, so only the ordinary tests of events cover that code.

**Cost.** Every cluster now loses up to 9 s of replica reads on a cut-off node that reaches no log node with an agreeing clock. `test_isolated_replica_gives_no_answer_about_a_passed_deadline` failed again, as in the first attempt above.
Its reads of deadlines now run with `read_mode = "lease"`, and the default mode must refuse every read.

**Not built.** Acknowledging the first change only when every data node has it would keep those reads, but a node that is down would block the first revocation. Comparing a log node's elapsed-time clock for each request
would keep them where only wall clocks disagree; the samples of a shard carry no such time.

The first fix also [lost the messages of clients that close at once](disconnect-loses-waiting-publish.md).

## The node's own state

`INFO`, `MEMORY STATS`, `PUBSUB` and `SUBSCRIBE` needed only the lease, so a resumed node still answered them. They now wait for the same evidence, as does a transaction without a data command.
A `default` user without a password is exempt on a node without peer TLS, so that `INFO` keeps working in an outage. **Test:** the scripts that share `resumed_node.py`. **Cost:** a round trip to a log node for each batch of such commands.
