# A witness vouched for a log machine that was restored from an image

**Found by** a model tester who checked the proof in [durable-witness.md](durable-witness.md). Release 0.5 stated the loss as an assumption, and a passing test asserted it.

## Symptom

Sites a and b are killed, and an image of log-b1's disk and shared memory is taken. Log-b1 starts, and commits a write with site c. Sites b and c are killed, log-b1 is restored, and sites a and b start.
They serve the old value. No clock is changed, and release 0.4 waits in the same run.

## Cause

A data node resumed its observation of a member whose previous process had stopped within 2 s of its last answer. The stop time is in the member's shared memory, so the image restored it too.
The proof that "no protocol could wait" showed only that no protocol can wait here *and* serve after all processes were killed. Release 0.5 had chosen to serve.

## Options

| Option | Outcome |
|---|---|
| A stricter check of the stop time or the clocks | Impossible. Sites a and b are byte for byte in the state that a plain kill leaves. With the property widened to every revert that restarts the process, Spin finds the loss under the rule of release 0.5 at depth 11. |
| A restarted member votes only after a data node in another site than the third has recorded that | Rejected by reasoning. It moves the outage to a site whose data node is down, and an image of both of its machines still loses the write. |
| No observation outlasts its session | Chosen. Spin finds no violation of the wider property, in 0.3 M states with two copies and 1.9 M with two records and four faults. |

## Fix

The witness keeps only the sync marks and the applied position, which can only prevent an election. A log node no longer reports a stop time, so a data node of release 0.5 resumes no observation of an upgraded one.
It also clears that time in its restart proof, so that a rollback finds no outdated one.

## Cost

**After all processes were killed, two sites no longer serve by themselves.** They wait for the third site's log nodes, or for `force-recover`, which loses nothing unless a machine was restored. Release 0.5 served after one second.
The same holds whenever a site is down, and a log process elsewhere restarts together with all data nodes of its shard. One data node that keeps running avoids the wait, as before.

## Tests

| Test | Deliberate bug |
|---|---|
| `reverted_members.pml` | `BUG_RESUME_WITNESSED_OBSERVATION` |
| `WitnessOfRevert.MemberRevertedToStateOfWitnessesNeedsThirdMember`, `WitnessFaults.RevertToStateOfWitnessesLosesNoCommit` | `bug_resume_witnessed_observation` |
| `test_member_reverted_to_state_of_its_witness_waits_for_the_other_holder`, and the script `reverted_log_machine_loses_acknowledged_write` | The script read the old value before the fix |

After this and the neighboring fixes of the log, `UnreachableSiteFaults` no longer exposed `bug_trust_restarted_tie_breaker` in its 1,000 seeds, and did in one of the next 900.
`BypassFaults` now searches for it with the faults that it needs: 87 of 100 seeds expose it, and 300 pass without it.
