# `role list` printed old roles without a warning

State: fixed

**Found by:** a model that read the code. A test on real processes then showed it.

**How it showed:** While the directory had no quorum, `ListRoles` returned the node's copy as if it were current.

**Cause:** It ignored the failure of its read once the node had confirmed any roles. `role wait` could return the same copy, if the directory returned in between.

**Fix:** The list has `is_unconfirmed`, and the command prints the warning of [the other lists](stale-hold-list.md). `role wait` fails as unavailable instead.

**Test:** `TestDirectoryLeaderWithoutAQuorumConfirmsNoList` in `internal/server`.

**Cost:** One field in the API.
