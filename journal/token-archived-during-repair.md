# A repair kept the token of a write that was archived while it ran

**Found by** an independent model tester of the [fix for unarchived tokens](token-scope-inexact.md).

**Symptom.** `restore --match` exited with status 0. The resend of an undone payment then got its stored reply, although the key was absent.

**Cause.** The repair reads the archive twice: for the selected names, and later for any name that explains an unarchived token. If the backup archived a short-lived selected key in between, the second read took it for an unselected one.

**Fix.** The second read ignores the names that match the pattern, so their tokens are invalidated.

**Test.** `backup/repair_keeps_token_archived_meanwhile`.

**Cost.** One pattern match for each name in that read.
