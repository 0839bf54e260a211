# The check of an import did not compile its libraries

**Found by** an independent model tester of import and migration, as a lead.

**Symptom.** `import --check` exited with 0 for a file with a library that KeelKV refuses. The import then failed after it had begun to write.

**Cause.** The check only counted the libraries.

**Fix.** It loads them through the real command handler in its own process, as `restore --check` does.

**Test.** `test_invalid_library_is_refused_before_the_first_write`.

**Cost.** Each library is compiled once more.
