# A live migration lost data if the source's clock had an offset

**Symptom.** With the source's clock 5 s ahead, the write of [copied-expired-field.md](copied-expired-field.md) was lost again, and the cutover succeeded.
With the source's clock behind, every key whose remaining lifetime was below the offset expired at the cutover.

**Cause.** The node compared the source's field deadlines with its own clock plus 1 s. Nothing compared the two clocks.

| Option for `COPY` | Result |
|---|---|
| A larger margin | Moves the limit, and reloads for every hash whose fields expire within it |
| Reload for any field deadline | Needs no clock, but an application that regularly copies such a hash can never be migrated |
| `TIME` on the source | The documented user of the source lacks that permission |
| **`server_time_usec` of `INFO`, read after the command has arrived** | An upper bound of the execution time for any offset |

**Fix.** The import appends `SOURCETIME` and that bound to each `COPY`; only a replicated command accepts it. The bound never falls below an earlier reading plus the elapsed time, which covers a clock that steps back.
There is no bound for a command that precedes the connection, because a former primary may have executed it, nor if the primary does not answer. Any field deadline then causes a reload.

The cutover refuses clocks that differ by over 1 s. Shifting the deadlines by the offset was rejected: it is wrong for every deadline that an application gave as an absolute time.

**Test.** `migration/source_clock_offset_loses_data`.

**Cost.** At most one `INFO` for each batch with a `COPY`, and three requests before the pause of a cutover. A clock that steps forward by over 1 s and back again between two readings is not detected.
