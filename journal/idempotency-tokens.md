# Idempotency tokens

## Problem

After a crash or a timeout, five of eight stock clients send a write again, and the server cannot
tell it from a new one. A token must reach the right shard through an unmodified client, and be sent
again together with its write.

## Options

| Syntax | Verdict |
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
