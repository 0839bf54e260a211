# A write with a token during a whole restore was lost or applied twice

[whole-restore-lock.md](whole-restore-lock.md) supersedes this entry.

**Found by** an independent model tester of the tools. The third case was found while fixing the others.

| Symptom | Cause | Fix |
|---|---|---|
| `restore --replace` overwrote a payment and kept its token, so the resend was confirmed without its write | Only a [repair of selected keys](repair-tokens-and-keys-disagree.md) looked for tokens that had appeared meanwhile | Every restore invalidates them at its end |
| A restore into an empty cluster kept a payment's new key and deleted its token, so the resend paid twice | One `DBSIZE` at the start stood for the whole run | The tool lists the keys if the cluster has later tokens, and invalidates a token whose key exists |
| An archived payment that was resent during the restore applied to its restored key again | The tokens were sent in batches, so they could follow their keys | A shard's tokens are stored before its first key |

**Tests.** `test_write_that_a_whole_restore_undoes_is_not_confirmed_again`, `test_write_during_a_restore_into_an_empty_cluster_applies_once` and `test_archived_write_that_is_resent_during_a_whole_restore_applies_once`.

**Cost.** The hashes of all restored keys could exceed the memory of a shard, so the tool keeps only their slots. The resend of any write to such a slot during the restore can get an error, even if its own key was not restored.
The tool keeps a hash of each token, and reads the tokens once more, with the scans of 512 slots in one round trip.

**Not covered.** A token of cluster version 1 names no key, so it is not invalidated. If a script wrote a key on another shard than its token's, that key can be restored before the token. Neither case has been tried.
