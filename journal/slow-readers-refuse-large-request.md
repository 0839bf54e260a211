# Slow readers made another client's large write fail

**Found by** a model review of the manual: its margins contradicted the promise that no client's buffers make another's writes fail.

**Symptom.** On a node of 512 MiB with 16 MiB of data, 22 clients read that value slowly. Another client's `SET` of 80 MiB was refused, and its connection closed.

**Cause.** Slow readers gave way to a large write that was executing, but not to one that was still arriving.

**Fix.** If the input would fit without other clients' buffers, the session stops reading for up to 400 ms, and demands the memory as a large write does.

**Test.** `test_slow_readers_give_way_to_a_large_request`.

**What remains.** A primary cannot pause one forwarded request, because its gateway's credits decide what arrives. That case of the test is an expected failure, and no fix was attempted.
A large input can also be disconnected as a slow client while another write waits. Large reads get `OOM` first by design, which breaks no promise.

**Cost.** Such a request delays itself, and disconnects slow clients even if it later turns out not to fit.
