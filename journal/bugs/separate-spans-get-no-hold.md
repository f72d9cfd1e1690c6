# A tenant's undo of two separate prefixes had no hold

State: fixed

**Found by:** a model tester of the fixes for undos. Release 0.12.0 has it too.

**How it showed:** A user with all permissions on `a/` and `c/` undid a batch that had purged both. After the mark, the command was paused or interrupted until the purge had left the history.
At most 24,576 of 200,000 rows returned, in three of three runs, and no rerun could load the others.

**Cause:** The undo asked for one hold of the spans' hull, and continued without any if that was denied.

**First fix:** A denied hull was bisected by index. That [filled the quota](bisection-exhausts-quota.md) and [the connections](denied-holds-exhaust-connections.md), so it was limited to 16 spans, above which the bug remained.

**Fix:** Each hold covers the longest permitted run of spans, found by bisection, and releases the shorter ones, so one remains for each grant. All share a connection.
If a span is denied, or 64 holds do not suffice, `purge undo` exits with 6 before its first mark. `import --undo` continues with a notice, because its files keep the rows.

Only a refusal would have been shorter, but would refuse every batch of over 16 keys in two grants.

**Test:** `TestUndoOfATenantHoldsItsSeparateSpans` and `TestUndoOfATenantHoldsManySeparateSpansOrMarksNothing` in `internal/cli`.

**Cost:** For each grant, a number of calls that is logarithmic in the spans. A user without `hold` can no longer undo a purge that is too old for its hold, and that only another's hold keeps.
