# Valkey refused an export because of a library

Found by an independent model tester of backup and restore.

## Symptom

A library had `local floor = math.floor` at top level. The export succeeded, and Valkey refused the whole file.

## Cause

KeelKV gives top-level code all globals, and Redis and Valkey only a part of `redis`. The export copied libraries
unchecked.

## Fix

The export runs each library's top-level code with the globals of the selected format, and fails with the names of the
library and the variable. Refusing such code in `FUNCTION LOAD` would have broken stored libraries and archives.

## Tests

The regression test `exported_library_stops_valkey`, and
`test_export_refuses_exactly_the_libraries_that_valkey_refuses`.

## Cost

A cluster with such a library cannot be exported until the library is changed or deleted.
