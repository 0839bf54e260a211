# Large removals made other writes fail, or exceeded the memory limit

**Found by** `test_no_command_breaks_a_limit` in `make soak`, repeated on a busy machine with a trace of the memory monitor's samples.

| Symptom | Cause | Fix |
|---|---|---|
| During an `SPOP` of 80,000 members, another client got `OOM`. The node counted 199 MiB of data, and had allocated 173 MiB. | A fork's result shares its base with the key's old version. Each counted that base until the commit had freed the old version. | The allocator counts a common base once. |
| The same error, still in 3 of 34 runs after that fix | When a large request's reservation ended, up to 8 MiB of fragmentation and buffers remained for a moment, and counted as used. | For 1 s after such a request, a node does not report itself full below 102%, unless its data grows. 32 runs then passed. |
| An `LREM` of 200,000 ranges took a node of 224 MiB to 254 MiB. | The undo log doubled to 20 MiB between two checks of the reservation. | A change of an element announces that growth first. |

My first guesses, freed data pages and a replica's replay, were wrong: the trace showed no free pages, and both excesses on the primary.

**Later.** Further values that counted twice were [fixed later](staged-value-counts-twice.md).
The test's sorted sets still failed with a closed connection: it left a reply of 7.8 MB unread while it handled another, and a node at its limit must disconnect such a client.
Each of its connections now receives on a thread. Its requests and assertions are unchanged.

**Tests.** That test, and `ForkMemoryTest`.

**Cost.** Near the limit, such a removal can get `OOM` instead.
