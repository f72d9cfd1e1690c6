# A tenant's undo of two separate prefixes had no hold

State: partly fixed

- Group: Lost data and wrong answers
- Trigger: A tenant undoes a purge of over 16 spans, lacks the keys between them, and is delayed after the mark until the purge leaves the history
- Effect: The purge is `undone`, and its remaining rows are lost; the command has printed that it has no hold
- Workaround: Undo such a purge as an administrator

**Found by:** a model tester of the fixes for undos. Release 0.12.0 has it too.

**How it showed:** A user with all permissions on `a/` and `c/` undid a batch that had purged both. After the mark, the command was paused or interrupted until the purge had left the history.
At most 24,576 of 200,000 rows returned, in three of three runs, and no rerun could load the others.

**Cause:** The undo asked for one hold of the spans' hull, and continued without any if that was denied.

**Fix:** `holdPermittedSpans` bisects the spans after a denial. `import --undo` had the same mistake, and uses it too.

**What is left:** Above 16 spans, a denied hull still leaves the undo without a hold. An unlimited bisection [filled the quota](bisection-exhausts-quota.md) and [the connections](denied-holds-exhaust-connections.md).
Left to try: one hold for each of the user's grants, which no call lists for a tenant.

**Test:** `TestUndoOfATenantHoldsItsSeparateSpans` in `internal/cli`. `TestUndoOfATenantHoldsManySeparateSpans` is the expected failure.

**Cost:** Up to 31 calls and 16 holds for each hull that is denied.
