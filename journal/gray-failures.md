# Gray failures: leaving a machine that is slow

## Problem

A lease only asks whether the primary is alive. On separate machines, a primary with 40 ms of delay, 5%
packet loss or a starved CPU stayed primary, and write p99 was 92, 58 and 25 ms instead of 12. No test
could have shown it: the simulator's faults were total (a cut, a pause), and the relay delayed all nodes alike.

## What to measure

The question is whether a replica *would be* faster. Only the last option was built.

| Signal | Objection |
|---|---|
| The primary's commit latency against a limit, or against its own past | Overload looks the same, and the load follows the primary. A hot shard would circle through its copies when it can least afford it. |
| Against other primaries | The same, and a replica's node may have no primary to compare with |
| Each copy's worker times its log members | A saturated worker reads the answer late, and its probes queue behind its own appends. Its idle replicas always look faster. |
| The lease thread times the log nodes | Chosen. It has its own connections and serves no client, and its renewals are already 50 probes a second. |

A node probes the members of the logs for which it is the preferred node, also after it has handed them
over. Otherwise a slow confirmer would vanish from the measurement with the handover, and look recovered.

A thread that is throttled rarely has a request in flight at that moment, so its round trips look normal.
A sample is therefore the longer of the round trip and the lateness of the timer.

## The rule

Loss does not move a median, so each path keeps the slowest answer of each of five windows of 400 ms. The
second lowest is its *sustained* delay, and the second highest its *peak*. A copy's delay is that of its second
fastest member, or of its confirmer if that is slower.

| Rule | Why |
|---|---|
| A copy is slow if its sustained delay is three times another copy's peak, and 15 ms above it | Comparing one's good windows with the other's bad ones ignores noise that both have, so overload of all nodes moves nothing |
| It stays slow until it has been below half of that for 10 s | Hysteresis |
| Each recurrence within 10 minutes doubles that time, up to 320 s | A fault of 4 s in every 19 s causes three handovers in six cycles, and not twelve |
| Replicas are evaluated too | A slow one is no successor, and the controller hands nothing back to it |
| A log node that does not answer at all is not slow | Restarting log nodes must not move primaries |

Detection takes 1.2 to 2 s, and the status and the controller's tick up to 0.5 s more. All observers
([status-exchange.md](status-exchange.md)) run the monitor, so a new controller usually has the history.

## Results

In the simulator (`gray_failure_test.cc`), each of 40 ms of delay, 5% loss, a node that runs half of the time
and such a confirmer moves the primary within 3 s. It stays away for the 30 s of the fault, and returns 10 to
13 s after it. `test_gray_failures.py` does the same to real processes, except for the loss.

The first runs of that simulation showed two handovers too many. The test's controller had repeated a
command without its epoch, which is the field that makes a real primary ignore it.

## What is not detected

- Loss was only modelled, as a delay of 20 ms until the next renewal reveals the gap.
- A fault between the clients and the primary alone, since only paths to log nodes are timed.
- Other processes that compete for the workers' cores, as long as the kernel still wakes the mostly idle
  lease thread on time. CPU quotas and a hypervisor's steal do stop that thread.
- A slow disk moves no primary. The quorum hides one, and [lagging-members.md](lagging-members.md) moves its member.

## Noisy machines

On [separate machines](separate-machines.md), the rule above made 112 handovers in 30 minutes without an injected fault. No delays were
recorded, so the cause is a hypothesis: every guest stalls now and then, and with enough nodes and windows, four bad windows of one copy
coincide with four quiet ones of another. The successor then stalls just as often. The simulator reproduces such handovers when every data node
stops for 20 to 40 ms about once in 1.25 s.

| Option | Objection |
|---|---|
| Observe for longer, or raise the margin | A real fault would be left later, and 5% loss not at all. |
| Compare mean delays only | Loss hardly moves a mean. |
| Also compare with the successor's usual stalls | Chosen. |

A copy now becomes slow only if the old rule holds for some other copy, and so does one of these:

- Its typical delay, the median of five windows' means, is 8 ms above that copy's. Most requests would gain.
- The old rule also holds against that copy's *usual peak*, the sixth slowest of its last 150 windows. The tail would gain.

In ten simulated minutes of that noise, the old rule hands over at least four times, and the new one never. The four real faults
are still left within 3 s on quiet machines. The delay and the starved CPU are left within 3 s on noisy ones too.

Loss on a noisy cluster no longer moves a primary unless its stalls are three times the usual ones. A burst of 2 s on one otherwise quiet machine
still does, because it cannot be told from the start of a fault. The run on separate machines was not repeated.

## A primary that saturates its own link

A bulk load of 80 MB/s per shard on 44 machines caused 19 handovers in 110 s. The lease thread has its own connections but not its own
link, so whichever node led looked slow, which the first section had assumed impossible. Six of the handovers failed after an outage of 200 ms:
with records of 4.5 KB, a successor within 100,000 records of its primary could be 450 MB behind. Each was repeated after 5 s.

- If the successor of a slow primary is itself slow within 5 s, or the same handover is needed again, the shard's interval between
  handovers doubles, up to 320 s. In the unit test, 110 s then have four or five handovers, where the fixed interval allows 22. A handover that helps changes no interval.
- A successor may be 16 MiB behind, by the log's mean record size, plus 300 ms of the primary's commands for the age of the two reports.

That backoff was not enough, and [futile-handovers.md](futile-handovers.md) supersedes it and the recovery times above.
