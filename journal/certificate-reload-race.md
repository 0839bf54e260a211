# A certificate reload raced with a new TLS connection

**Found by** ThreadSanitizer, in one run of `make sanitize-threads`. Earlier runs of the same code had passed.

**Cause.** The TLS context was a `std::atomic<std::shared_ptr>`. In GCC 12, its `load` releases the internal lock with relaxed order, so a worker's read of the pointer is not ordered before the reload's write.
No wrong behavior was seen.

**Fix.** A mutex guards the pointer. The project has no other atomic smart pointer.

**Test.** The tests of certificate reloads under ThreadSanitizer.

**Cost.** One lock for each new TLS connection, as before.
