# A repair failed on a key that clients kept writing

**Found by** an independent model reviewer of [late-request-of-killed-import.md](late-request-of-killed-import.md), whose fix caused it.

**Symptom.** With 70 writes a second to a leaderboard and a tool 20 ms away, `restore` failed after 60 s.

**Cause.** The tool's write needs one round trip after its `WATCH` in which no client writes the key.

**Fix.** From the fourth attempt on, the request has the option `PAUSE`. Its refusal makes other clients' writes to that slot wait for the next attempt, for up to 500 ms or a third of `server.write_timeout`.
The watch still decides, so a request that arrives after the pause overwrites nothing. An unconditional last attempt was rejected, because it would bring back the loss.

**What remains.** A tool whose round trip exceeds half of that time still fails. A longer pause would turn the other clients' writes into errors.

**Tests.** `backup/remote_repair_fails_on_written_key` and `test_write_pause_ends_without_its_client`.

**Cost.** Writes to the slot of such a key wait for two round trips of the tool, or for the whole pause if the tool dies.
