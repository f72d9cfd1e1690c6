# Python's retention call failed for a cutoff before 2020

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** `delete_range` with a `cutoff` of ten years ago raised `InvalidArgumentError`. The Go client and `--written-before` accept that.

**Cause:** The nodes refuse a timestamp before 2020, to catch a wrong unit. A `datetime` has no unit to get wrong, but was sent unchanged.

**Fix:** A `datetime` between 1970 and 2020 gives the start of 2020, which is below every row's timestamp. An `int`, and the Unix epoch itself, are still refused.
Since [loaded rows keep their origins](../load.md), that bound is the start of 1971.

**Test:** `test_retention_that_reaches_before_2020_removes_nothing`.

**Cost:** None.
