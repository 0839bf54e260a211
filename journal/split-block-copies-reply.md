# A gateway copied a block's large reply twice

**Found by** a model test of [pairs of mechanisms](mechanism-pairs.md), as a stall. Reproducing it showed that it also broke the memory limit.

**Symptom.** A block with `GET` of 190 MiB and `CLIENT GETNAME` took a gateway with a `max_memory` of 512 MiB to 800 MiB.

**Cause.** A gateway inserts the replies of a block's connection commands. It copied the primary's reply out of its receive buffer and then into the output, on the worker and without a reservation.

**Fix.** The receive buffer becomes the output, as for any other large reply, and the gateway's replies are inserted in place.

**Test.** `memory/split_block_reply_exceeds_max_memory`.

**What remains.** A request's published messages still cross the link as one item, which a gateway of 0.3 requires, and are decoded in one step: `store/large_publication_stalls_gateway`. Splitting them was not attempted.
