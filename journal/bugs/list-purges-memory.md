# A search of purges read far more receipts than its page holds

State: fixed

A model tester of the server's guards saw 300 concurrent `ListPurges` calls exceed `--memory`.

**Cause.** Nothing limited the concurrent calls, and a search by span read up to 10,001 whole receipts before the page's limit of 2 MiB applied.

**Fix.** A user runs four calls per node at a time, and a search reads 16 receipts ahead. The first version of the test passed without the fix, because
its adjacent spans merged into small receipts.

**Tests.** `TestSearchReadsFewReceiptsBeyondItsPage` and `TestEveryMethodKeepsItsPermitUntilAbandonedWorkEnds`.

**Cost.** Each batch of 16 waits for its slowest read; not measured.
