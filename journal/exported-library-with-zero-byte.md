# An exported library with a zero byte stopped Valkey

**Found by** a model tester.

**Symptom.** `export` exited with 0, and Valkey 9.1 refused to start from the file.

**Cause.** Valkey compiles a library only up to its first zero byte. The export's check compiled all of it.

**Fix.** An export for Valkey refuses such a library, and names the byte's offset. Compiling only the prefix, as Valkey does, would have accepted a library that silently loses the functions behind a zero byte in a comment.
Rewriting the byte as `\0` is right only inside a short string.

**Test.** `backup/exported_library_with_zero_byte_stops_valkey`.
