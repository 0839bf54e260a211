# An interrupted cjson call leaked its buffer

**Found by** an independent model tester of the data store.

**Symptom.** 900 calls of a read-only script that decoded 460 KB took a node from 42 to 220 MiB, and every write then got `OOM`.

**Cause.** A script is interrupted, or moved off the worker, by failing a Lua allocation. That unwinds through `cjson.decode`, which frees its `malloc`ed buffer only for its own errors.
`cjson.encode` did the same when it pushed its result.

**Fix.** The linker wraps the three functions with which Debian's archive creates and frees that buffer. The Lua allocator frees it before it fails, while the buffer's stack frame still exists.
Postponing the interruption until cjson returns would need no wrapping, but one `decode` could then pass the limits of memory and time.

**Tests.** `tests/regression/memory/cjson_decode_leaks_memory_until_oom.py`, `WorkLimitTest.InterruptedJsonConversionLeaksNothing`.

**Cost.** None.
