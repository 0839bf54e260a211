# `ACL DELUSER` committed half of that user's script

**Found by** a model tester, in 8 of 8 runs. A debit stayed without its credit. Release 0.5.0 does the same.

**Cause.** A slow script checks commands with keys against a copy of its user, and asks its session about the others, such as `TIME`. The session had lost its user, so the script got an ordinary error, which keeps earlier writes.
A connection command in a slow block failed alone in the same way.

**Fix.** If the copy permits a command and the present user does not, the request is stopped and undone. Using the copy throughout was the other option, but the handlers of connection commands need the session's user.

**Cost.** One more check of the permissions for each such command of a slow request.

**Tests.** `SlowRequestWhoseUserIsDeletedCommitsNoPart`, and `security/deleted_user_commits_half_a_script` in `make soak`.
