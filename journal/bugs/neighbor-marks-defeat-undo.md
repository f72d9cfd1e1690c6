# A tenant's 1,000 undone purges kept a purge of its neighbors from being undone

State: fixed

**Found by:** a model tester of the access checks.

**How it showed:** One purge covered `a/` and `c/`. After tenant `b/` had undone 1,000 purges, `purge undo` marked it and then failed each time at the limit of `undone_purge_ids`.

**Cause:** The mark returned each later undone purge within the hull of the spans. That also revealed the IDs of other tenants.

**Fix:** It returns those that overlap a span or key of the purge. If they still exceed the limit, a dry run of the mark shows that, and the command refuses before it changes anything.

**Test:** `TestUndoNeitherListsNorReadsTheMarksBetweenItsSpans` in `internal/simulation`.

**Cost:** Not measured.
