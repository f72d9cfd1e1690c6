# A change of leader silenced TidemarkRetentionOverdue while the deletes still failed

State: fixed

**Found by:** a model developer, by reading the code. It is shown only in the simulation.

**How it showed:** A shard refused the deletes of a policy, and its leader changed every 3 s. A row was over 12 s late, and no node counted the shard as overdue.
By the code, each change cleared the alert for up to half of the permitted lag, which is 12 hours for a long `--keep`.

**Cause:** The deadline was only in the leader's memory, and a new leader began with a whole period.

**Fix:** Until its first search has succeeded, a leader also checks whether a due region has a row that the previous search should have removed. If the region's delete fails,
the leader takes the deadline that its predecessor had. A delete that succeeds raises no alert, so an import of old rows does not.

**Not covered, by the code:** A leader that cannot search at all, as before `recover finish`, still raises the alert only one period after its election.

**Test:** `TestShardStaysOverdueWhileItsLeaderChanges` in `internal/simulation`.

**Cost:** A second scan of each due region in a leader's first search, within the step's budget of rows.
