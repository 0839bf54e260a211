# The Spin model

## Problem

The protocol sketch was not model-checked, and its part on members that come back (incarnations,
"all three with at most one damaged") is new. The model has to be exhaustive, and has to fit into
`make test`.

## Choices

- **No channels.** Neon's TLA+ model assumes instant delivery, and so could not show its truncation
  bug from a late message on an old connection. Promela channels with loss and duplication would
  cover that, at the price of every queue ordering being a state. Here a request is any action that
  the proposer's monotonic state enables, and it is never consumed. Every late, repeated and lost
  message is covered, and no queue is stored.
- **A log is one integer** (a base-4 digit per record), so prefix tests are masks.
- **Leases without clocks.** The only thing that the clock bound provides is an order: the holder's
  grant ends first. The model has that order and no time.
- The acceptor's rules were taken from `acceptor.cc`, so writing the model was also a review of that
  file. It found no violation in the rules.

| Configuration | States | Time on one core of a shared machine, with compilation |
|---|---|---|
| Two proposers, leases, a lost or rolled-back disk | 3.9 M | 35 s |
| Two proposers, leases, power loss everywhere | 4.9 M | 40 s |
| Three proposers, no disk fault | 1.5 M | 13 s |

## A wrong guess

To cut symmetric states, proposers were first made to campaign in the order of their epochs. All checks
passed, but the deliberate bug "count a superseded incarnation" passed too. Its counterexample needs
the *higher* epoch to be promised before the disk is lost and the *lower* one to run the recovery
afterwards, which the ordering had excluded. The ordering saved only 2% of the states and is gone.
Without a deliberate bug for each rule, the hole in the model would have stayed.

## A second model

The sections above describe the first model, `spec/log.pml` of commit 35845f1. A second one was
written independently, from the design of the protocol. It made the same choices on channels and
clocks, and also covers a leader that raises its own epoch, repeated faults and up to four epochs. The
two agreed: no violation in the protocol, and one for each deliberate bug. Two models would both need
maintenance, so only the wider second one stays, as `spec/log_protocol.pml`.

| Epochs | Reboots | Lost or rolled-back disks, one at a time | Leases and reconfigurations | States |
|---|---|---|---|---|
| 2 | 1 | 1 | yes | 8.1 M |
| 2 | 3 | 2 | no | 12.8 M |
| 3 | 0 | 0 | yes | 1.1 M |
| 3 | 1 | 2 | no | 16.4 M |
| 4 | 0 | 0 | no | 0.75 M |

Neither model has liveness, snapshots or a former member that keeps running. Every fault that the
simulator found later was in one of those (see [simulator.md](simulator.md)).
