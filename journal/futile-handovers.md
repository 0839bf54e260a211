# Handovers that gain nothing

This supersedes the recovery times and the backoff of [gray-failures.md](gray-failures.md). The measurement and the test for a slow copy are unchanged.

## Problem

The first [run at real size](real-size.md) had 69 handovers during its bulk load, and 34 in the next 11 minutes. Two reversed an operator's `cluster failover` within a second.
The controller's log and the code showed four causes.

| Pattern | Cause |
|---|---|
| A shard alternates between two nodes | The primary's appends saturate its link. The rule compared a loaded primary with an unloaded replica. |
| It leaves, returns after 11 s, and leaves again | Bursts of steal. The recovery time only doubled, so a noisy node cost twelve handovers in its first ten minutes. |
| It leaves a node that has just got it | One flag meant both "is slow now" and "was slow recently". Any copy that became primary within its recovery time was replaced at once. |
| It is sent to the same node five times, from alternating sources | The third copy won each election, and the backoff recognized a failure only by an unchanged source. |

The shared flag had a worse effect that no run had shown: a primary with a real fault stayed if both replicas had recently been slow.
The simulator missed all this because its faults stayed on one machine, its noise had no bursts, and it had no operator.

## Options

| Option | Outcome |
|---|---|
| Observe every delay for longer | Not built. A real fault must be left within 3 s. |
| Ignore the delay of a node that sends many bytes | Not built. The link's capacity is unknown, and faults also happen at the peak. |
| Compare the commit latency before and after a handover | Not built. It also falls when a burst ends, and rises with the load. |
| Never move a shard after an operator has | Not built. That machine can fail later. |
| **Act at once the first time, and remember the delays for which that gained nothing** | Chosen |

## The rules

A delay is *like* an earlier one if neither its stalls nor its mean are more than twice as long. A worse one is acted on within 3 s, whatever was learned.

| Evidence | Consequence |
|---|---|
| Within 10 s of a handover, the successor is slow and its predecessor is not | The load is the cause. The shard tolerates a like delay until it has been absent for two minutes. |
| Two nodes have been slow for less than 10 s in the last ten minutes. Replicas count, so this can be learned without a handover. | A like delay on any node must last for 10 s. A constant delay is exempt, because steal does not look like that. |
| An operator moves a shard | It tolerates the delay that the chosen node has. For five minutes, it is not handed to the formerly preferred node. |
| A copy causes a second handover | Its recovery time rises from 10 s to 80 s, and then to 640 s. |

The recovery time now only delays a return, and ranks successors. A primary leaves only for a copy that is faster at that moment.

| Simulated scenario (`gray_failure_test.cc`) | Former monitor | Now |
|---|---|---|
| 12 ms of delay follow the primary for three minutes | 11 handovers | 2 |
| Each node in turn is starved for 3 s, for five minutes | 7 | 2 |
| An operator returns a shard to its slow node | Reversed | Stays |
| A primary gets 40 ms of delay just after both replicas had 20 ms | Still leads after 3 s | Has left |

Both columns have the present backoff. The former one would have spaced the first row's handovers, at best to five or six.

**The price:** on a cluster with bursts, a starved CPU or packet loss that is no worse than those bursts is left after about 12 s instead of 2.
The first two seconds of such a fault are the same as those of a burst, so no rule can be right about both.

[The run of 2 TB](real-size.md#handovers) has the counts and gains on real machines.

## A restart reversed the operator's choice

A model's check of these rules on real processes chose a node with 40 ms of delay. The shard stayed, but left 2 s after a restart of the other data nodes,
because only their memory had the accepted delay. The map now has it too (`control/accepted_delays.cc`), for one more change per such `failover`.
`GrayFailure.OperatorsChoiceOutlastsARestartOfTheController` fails without that. A delay that began less than 2 s before the `failover` is not known yet, and counts as a new fault.
