# `backup verify` continues in the catalog of an earlier command

State: fixed

**Found by:** a model tester who looked for siblings of known bugs.

**How it showed:** A second `backup verify` called 60 of 120 files intact, although one of the others was missing.

**Cause:** Each page goes to any node. Only the first page reloaded the ledger, so other nodes used their copies from the previous command.

**Fix:** The page token has a random ID of the verification, and a node reloads a copy that it did not load for that ID. A ledger sequence would not
do, because change files count without a segment. The last page also plans the default restore, and fails if that would be refused.

**Test:** `TestVerificationReadsTheFilesThatFollowAnEarlierOne` and `TestRepositoryThatCannotBeRestoredFailsItsVerification` in `internal/simulation`.

**Cost:** Each node that gets a page loads the ledger once for each verification; not measured. `verify` now fails before the first base is complete,
and while a span is stale.
