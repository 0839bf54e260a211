# No outside service on the recovery path

## Problem

With a dead first nameserver, each lookup takes 5 s. Every connection attempt made its own lookup, inside its 1 s timeout, so after one
lost connection a shard had no primary until the name service recovered, and nothing was logged. No test used host names.

## Options

| Option | Result |
|---|---|
| Start the timeout after the lookup | Recovery would still take 5 s, and never end without a name service |
| Resolve once at startup | A log node's `host` cannot change, so replacing its machine depends on a new address for the name |
| An asynchronous resolver library | It ignores `nsswitch.conf`, and the wait for the server remains |
| **Use the last answer at once, and refresh it in the background** | Chosen. One lookup per name runs at a time, and outlives the attempt that started it. |

A changed address costs one failed attempt. A node resolves all its peers when it starts, because a log node first connects to another when it
has to catch up. A process that *starts* during a total outage of the name service still has to wait.

All addresses of a name are tried, 100 ms apart, and the one that worked comes first afterwards.

## Starting a node

- An address that arrives late at boot exhausted systemd's five starts. `IP_FREEBIND` would avoid the failure, but a node started on the wrong machine
  would then run under another's name. The units now retry without a limit.
- Debian maps a machine's own name to 127.0.1.1. The node then listens on every interface, which its configuration has already been checked for. With
  `allow_unauthenticated` that could expose it, so it stops and asks for `bind_host`.
- Clients could use up all descriptors, after which new ones hung and peers could not reconnect. `max_clients` now shrinks to fit the limit.
