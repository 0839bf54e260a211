# Idempotency tokens

## Problem

After a crash or a timeout, five of eight stock clients send a write again, and the server cannot
tell it from a new one. A token must reach the right shard through an unmodified client, and be sent
again together with its write.

## Options

| Syntax | Outcome |
|---|---|
| A command that sets a token for the connection's next request | Rejected. Clients resend only the failed command, on a new connection, and multiplexing clients interleave other requests. |
| A RESP3 attribute, or an option on each command | Rejected. Stock clients cannot send the first, and the second changes the grammar of about a hundred commands. |
| A Lua wrapper that stores the reply in a key | Works on Redis too, but pays for a script on every write, and the tokens show up in `SCAN` and vanish with `FLUSHALL`. |
| `IDEMPOTENT token command ...`, with the token declared as the first key | Chosen. One request, and clients that route by `COMMAND` or by the first argument need no change. |

The cost is that the token needs the key's hash tag. In return it belongs to one slot and moves with
it. ioredis routes from a built-in command list, so it follows one `MOVED`.

## Details that matter

- The token is checked before `WATCH` and before the memory limit. Otherwise a resent transaction
  would be told "aborted" or "OOM", meaning not applied, about a write that was applied.
- An error without effects is not stored. Storing `NOSCRIPT` would have broken every client's
  fallback from `EVALSHA` to `EVAL`.
- A fingerprint of the request is stored with the reply. A token that is reused by mistake then
  gives an error, instead of silently dropping a different write.
- A replay reads the token like any key, so its reply waits until the first execution has committed.

## Documented recipes that corrupted data

- **A raw `IDEMPOTENT` call hides the keys from the client.** ioredis adds `keyPrefix` only to commands in its own table, so the
  documented call changed the unprefixed key. node-redis has the same option. The server cannot detect this, so the recipe for both is
  now the transaction form, in which the client sees an ordinary command, and the token test runs with a prefix. It had run only with
  default options, and for two of the four clients.
- **Lettuce's `replayFilter`** applies when a failed socket write is retried. Commands that were in flight at a disconnection go through
  the disconnected buffer instead, unless commands are rejected while disconnected. This is from its source, like the entry for redis-rs.
- **The example's script wrote before it had checked everything.** A reward of 12.5 failed in the second `HINCRBY`, before the receipt,
  so each retry paid the gold again. Its tests had injected crashes, but no bad input. The siblings: a negative price created gold,
  and a rating loss below zero refused a player's whole reward. Work is now validated before it is committed, the script computes before
  it writes, and a payout clamps instead of refusing.

## Requests that differ only in form

ioredis's `defineCommand` sends `EVAL` first on each connection and `EVALSHA` afterwards, so a retry on a new connection was refused
as a different request. The tests had resent identical bytes. The fingerprint now hashes both forms as `EVALSHA`. That needs
format 3, because a node of version 0.2 would refuse the identical `EVAL` if it read such a fingerprint.

The change has a sibling. A `MULTI` block whose `EVALSHA` got `NOSCRIPT` stored that reply, and its retry with `EVAL` would now have
been answered with it. Such a block leaves its token unused if it changed nothing.

## Lifetimes of slow requests

A resend waits for the first execution, so a token must live from the end of that. A fork renewed its token by writing the value
again in the commit record, and skipped values above 64 KiB to spare the worker. Their resend could apply twice. A fork now
stores the token without a deadline, and the commit record sets one, which takes constant time at any size. The sibling was a request
on the offload thread, whose token was never renewed: its running time is now added to the lifetime.
