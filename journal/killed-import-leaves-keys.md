# A killed import left temporary keys for good

Found by a model review of the documented limits.

## Symptom

After an import or restore was killed during a large value and repeated, the cluster still had a key named
`{N}keelkv-import:...`.

## Cause

The temporary name was random, so no later run knew it.

## Fix

The name has a hash of the final name, and the ID of the fence of its pieces. Before it builds a key, the importer
raises the fence of each earlier temporary key for that name, and deletes it. The fence makes an import that is still
running fail, instead of renaming a part of its value. Imports of different keys do not disturb each other.
It does the same for a large key that has expired since, which the first fix had skipped.

## Tests

`test_repeated_import_deletes_the_temporary_key_of_a_killed_one` and
`test_repeated_import_deletes_the_temporary_key_of_an_expired_value`.

## Cost

One scan of each slot that gets a large key. The user needs `+scan`.
