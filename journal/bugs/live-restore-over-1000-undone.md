# Over 1,000 undone purges made every live restore of their span fail

State: fixed

**Found by:** a model tester that followed other testers' leads.

**How it showed:** The second of two restores marked 501 purges, and then failed at the limit of `undone_purge_ids`. So did each later one.

**Cause:** Each chunk named every undone purge of its part.

**Fix:** It [names only the request's purges](partial-undo-restores-other-tenant.md), whose number is checked before the marks.

**Test:** `TestRestoreReturnsOnlyTheRowsOfThePurgesThatItNames` in `internal/cli`.

**Cost:** None.
