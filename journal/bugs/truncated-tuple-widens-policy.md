# A truncated line of `--tuples-from` sets a policy on a whole tenant

State: fixed

**Found by:** a model tester of bulk policies. No release has it.

**How it showed:** The last line of a list of `12,N,data` was `12`, as after a failure of the command that printed it. With `--yes` the tenant got the policy, which would remove its members and counters.
A file with semicolons or tabs succeeded too, but set each policy on one string, so no channel had one.

**Cause:** Each line was parsed by itself, and there is no preview.

**Fix:** All lines need the same number of elements, and a single unquoted element has no semicolon or tab. A file that is truncated within its first line cannot be detected.

**Test:** `TestRetentionIsSetForEachTupleOfAFile` in `internal/cli`.

**Cost:** Tuples of different lengths need separate commands.
