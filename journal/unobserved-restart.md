# A reverted member elected a log without acknowledged writes

Release 0.5 dropped the wait after all processes are killed, and [witness-hides-restored-machine.md](witness-hides-restored-machine.md) restores it.

Found by an independent model tester of the log and forced recovery; it was a documented limit.

## Symptom

With site c down, sites a and b stored 100 keys and stopped. Log-b1 was reverted with its shared memory, and sites b and c started. They
elected a primary without the keys.

## Cause

The restart proof was reverted with the disk, and the copies that knew a later sync mark had restarted too. The two members were in a state
that a run without the revert also reaches.

## Fix

The two runs cannot be told apart, so both wait. A member that has restarted and has had no leader since counts as recovering, unless
the candidate has observed it or the missing member. A connection that timed out ends an observation, because anything can happen
behind a partition. One that the member's process closed does not, for as long as each attempt to reconnect is refused. `cluster status` shows such members as recovering, and offers `force-recover`.

## What remains

This rule alone misses a [log process that resumes from an image](resumed-memory-image.md), and a [copy that was suspended](suspended-observer.md).

A partition of under a second does not end an observation, so the commits of that time are not covered either.

## Tests

`LostCommit.UnobservedRestartNeedsThirdMember`, `CopyThatWasCutOff*`,
`LogScenario.RunningCopyElectsWithMembersWhoseRestartItHasObserved` and the scripts `reverted_holder_loses_acknowledged_writes`
and `observation_outlasts_partition`. A model reviewer wrote the second against a first version, in which a clean close counted for ever.
`test_lost_commits.py` asserted the loss, and now reaches it through `force-recover`. The simulator's tests of the other defenses
turn this rule off, so that each is still tested alone.

## Cost

If the data nodes and a log node restart while a site is down, the shard waits for that site or for `force-recover`, as after a reboot.
It also waits if a log process had been silent for a second before its restart, unless a sole source exists: the member may have been
cut off instead, and have committed with the missing one.
