# The console kept listing an undone purge as overdue

State: fixed

**Found by:** a model tester of the clients and the console.

**How it showed:** A legal hold kept a purge past its deadline, and `purge undo` then returned its rows. 20 s later, a console that had been open still listed it as overdue, in three of three runs.

**Cause:** The list joined its cached receipts with a new page, and then removed those that were not `committed`. That removed the new copy, and kept the old one.

**Fix:** The page's copy replaces the cached one first. With over 1,000 unerased receipts, that takes up to one cycle through their pages.

**Test:** `TestConsoleRemovesAnUndonePurgeFromTheOverdueOnes` in `internal/cli`, which failed before the fix. The reproduction passes.

**Cost:** None.
