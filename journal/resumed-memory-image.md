# A log process resumed from an old memory image, and voted

[durable-witness.md](durable-witness.md) supersedes "What remains".

It was a documented limit, which a model developer then reproduced with real processes.

## Symptom

With site c cut off, sites a and b stored 100 keys. Site a and all data nodes stopped, and the process of log-b1 resumed from an earlier image. New
data nodes elected a primary with log-b1 and log-c1, and all 100 keys were missing.

## Cause

The [rule for unobserved restarts](unobserved-restart.md) looked for a restart, and there was none. That entry argued that no fix was possible, because the
state equals the one after a suspension. But a suspension shows in the clocks, and is rare enough to refuse too.

## Fix

The leader sends the shard's time with each `Watch` to the members that it has verified. A member advances that time with its elapsed-time clock, and
reports it. One that is over 1 s behind another member has missed time, and counts like one that has restarted.

Comparing wall clocks was rejected. NTP corrects a resumed machine within seconds, and one wrong wall clock, which is a tolerated fault, would block elections.
Only a member that has received no time since its start and follows no leader reports its wall clock, [unless that has been corrected forward](image-before-first-shard-time.md).

A member ignores the time in a `Watch` that may have waited for its paused process. A first version did not, took the pause for missed time, and so deposed
the primary in about one of seven runs of `test_only_remaining_log_node_extends_no_lifetime`.

## What remains

No fix is possible if no clock shows the revert: the hypervisor advances the guest's elapsed-time clock by the age of the image, or every machine that
runs has missed the same time. Each process is then in the state that it would have if the reverted one had been paused, or cut off, without any commit. Refusing that
would stop a shard whenever two sites are cut off and one returns. An image that is less than 1 s old is not recognized either.

## Tests

`Suspension.MemberThatResumesFromImageNeedsThirdMember` and `SuspensionFaults.*`, with `bug_ignore_missed_time`, and the script `member_resumes_from_memory_image`.
`member_resumes_with_advanced_clock` is the expected failure for the rest.

## Cost

While a site is unreachable, a log machine that is suspended for over 1 s stops its shards until the site returns or `force-recover` runs, unless a sole source exists.
There are two new Protobuf fields, which 0.3 ignores, so its log nodes are not covered.

[Clocks that drift apart](drifted-member.md) can block an election in the same way, as does a stopped clock if the data nodes restart too.

## Review

An independent model reviewer could not refute the argument for a revert that no clock shows. Every reachable process and disk is then in a state that a run without the commit
also produces, and that run must elect a primary with two sites. Only the third member, or a counter outside the machine's image, could separate them. The limit of 1 s is a chosen tolerance, and not part of that proof.
