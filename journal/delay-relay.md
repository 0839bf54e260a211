# The delay relay

## Problem

A local cluster needs 1 ms each way between sites, without root, so `tc netem` is out. The delay must
never be shorter. Anything above it lands in every write's latency, and the targets quote a round trip
of 2.58 ms for a plain timer-driven relay.

## Options

Each hop wakes a thread twice: when the bytes arrive, and when they are due.

- **Kernel timestamps** (`SO_TIMESTAMPNS`) count the delay from the sender's write, which takes the
  first wake-up out. A read reports its newest byte's time, so no byte leaves early.
- **Spinning** through the last part of the delay takes the second one out. It applies only to a
  direction that carried other bytes in the last 10 ms, so heartbeats cause none.

Both rows have the timer slack at 1 ns. The figure is `latency_floor`: a round trip through the relay
plus one durable 4 KiB write. Dedicated 32-vCPU EPYC guest, three alternating runs of 2 s; median and
range of p50, in ms. The histogram resolves 0.033 ms.

| Spin | 0 | 50 us | 100 us | 200 us |
|---|---|---|---|---|
| Without timestamps | 2.42 (2.39-2.46) | 2.36 (2.29-2.39) | 2.33 (2.29-2.36) | 2.33 (2.29-2.36) |
| With timestamps | 2.42 (2.39-2.42) | 2.33 (2.29-2.33) | 2.29 (2.26-2.36) | 2.29 (2.26-2.29) |
| Relay CPU per 2 s, with timestamps | 112 ms | 120 ms | 198 ms | 379 ms |

## Choice

Spin for 50 us, on machines with at least eight cores. It gains about 0.1 ms for almost no CPU time,
because the timer would have been late by about that much anyway. The first guess, 100 us, costs 65%
more CPU time for a gain within the noise.

Timestamps were expected to gain as much, and gain 0.03 ms at most, also within the noise. They stay
because they cost no system call and should matter more when the relay's thread waits for a core.
That case was not measured.

## Isolation

Dropping bytes from a TCP stream would corrupt it, so a cut route holds them, up to 64 KiB, and
forwards no close either. A peer that gives up loses what it had sent. A connection that survives
delivers its old messages after `heal`, as retransmission would. New connections are accepted and stay
silent, where a real partition would drop the SYN; both end in the caller's timeout.
