# An unusable S3 prefix was reported as corruption

**Found by** an independent model tester of the tools.

**Symptom.** With `//`, `/./` or `/../` in the prefix, a backup to SeaweedFS failed with "missing or corrupt objects".

**Cause.** The store accepts such objects, but a listing of the same prefix does not return them.

**Fix.** Such a prefix is refused unless its listing has objects. Refusing it always was rejected, because release 0.3 could write a valid archive there on a store that takes names literally.

**Test.** `test_ambiguous_prefix_is_refused_unless_it_has_an_archive`.

**Cost.** With such a prefix, a tool needs one more request, and a backup cannot start while the store is down.
