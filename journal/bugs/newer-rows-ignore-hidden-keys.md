# A receipt said "Newer rows: none" without checking its hidden keys

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** A batch had a span that a tenant may read, and a key that it may not. That key was written again. For the tenant, `purge status` printed
"Newer rows: none", and `purge wait --require-empty` exited with 0.

**Cause:** The server removes such keys from the receipt, and the command checked the others as if they were all.

**Fix:** `GetPurge` sets `has_hidden_keys`. Unless a visible row answers the question, the result is `unknown`, and `--require-empty` exits with 6.
The server does not read the keys for the user, which would reveal another tenant's writes.

**Test:** `TestRequireEmptyFailsForKeysThatTheUserCannotSee` in `internal/cli`.

**Cost:** One field of a response, from which a user learns that a purge has other keys. Earlier nodes do not set it, and earlier commands ignore it.
