# A refused undo left its purge `undone`

State: fixed

**Found by:** a model tester that followed the manual. A tester of the public interface and a review of the design found two more refusals with this cause.

**How it showed:** Each of these loaded no row, but made the receipt `undone` for good, and later restores returned the purged rows:

- `import --undo` with an export that was older than the history;
- `backup restore --live --undo` of a sealed span;
- the same in a restored cluster, whose history starts at its restore;
- `purge undo POLICY_ID` of a sealed span, which also stopped the policy.

**Cause:** Five commands each had their own order of steps. They marked before the loads had judged a row, and the one check of the history used the clock.

**Fix:** Loads and marks have dry runs. `import` marks a purge once a dry run has accepted a row that the purge covers and no seal does. A live restore makes such dry runs
before its question. Both take a hold first, which each shard refuses if it lacks the history. `purge undo` has one path for a purge and a policy.
Checks of spans instead of rows were rejected: they miss seals that cover every row but not the whole span, and the refusals of files without an as-of time.
Marking after the first load would let a receipt say `erased` over readable rows. Until cluster version 4 is finalized there are no dry runs, and only the hold checks.

**Test:** `TestRefusedUndoChangesNothing` and `TestLiveUndoInARestoredClusterAsksTheShardsForTheirHistory` in `internal/cli`.

**Cost:** The batches up to the first mark are filtered twice, and the hold delays the erasure of its span while the command runs; not measured.
