# The last decisions by a reply's text

This continues [request-path.md](request-path.md). A search for string comparisons on replies and errors found nine places, of which that entry had listed four.

| Place | What a script's own error caused | Now |
|---|---|---|
| A gateway's receipts | After a failover, `OOM own error` counted as a failed write, and the `PUBLISH` behind it was refused. | Two bytes before an error reply have its `Outcome`. Other replies are unchanged. |
| A block with a token | `NOSCRIPT own error` left the token unused, so a resend ran the block again. | The environment counts the scripts that are missing, or lack a permission or space. |
| The rollback after a key of another shard | Raising that error's text undid the script's writes. | `check_script_command()` returns a `ScriptDenial` with its cause. |
| Parts of a command for the whole cluster | Nothing, because no script runs there | The shard records the outcome, and the stream carries it. |
| The probe of an overdue pop; an unknown command in a script | Nothing | The integer is parsed; the command table is asked. |

One behavior changed on purpose: a script that catches the error of another shard's key and then raises a different one is now undone too. A slot move can cause that error at any time, so a script that wraps it needs the same rollback.

`client_connection_test.cc` has a case for each of the first three rows, and each fails with the former comparison.
The first attempt at the receipt's test broke the link from a primary to its own gateway, and the script ran twice. That link is a function call in a real node, and a primary reads no receipts, so the test now has two ports.

## What still reads an error's code

| Function | Option that was rejected |
|---|---|
| `guess_failure()`, beside release 0.4 | None. It can go with that release's support. |
| `find_script_refusal()` | Undo every script that has caught a refused write and returns any error. A script that frees memory and then answers `RETRY` would never free it. |
| `is_missing_script_reply()`, for the endpoint's cache | A new `Outcome` would make `NOSCRIPT` a failure in the statistics and in transactions across shards, to save one lookup. Dropping the entry after any error would cost that lookup for each error of an application. |
