# The plans of all recoveries outgrow the answer to a join

State: open

**Found by:** a model tester of earlier leads.

**How it showed:** After eight recoveries of a cluster with 300 bounds of 4 KB, a new node logged "received message larger than max" for good. By
extrapolation, 9,000 shards with short bounds need about 17 recoveries.

**Cause:** Every plan is kept, with the bounds of all its shards, and `Directory.Register` returns all of them in one message, whose limit is 17 MiB.

**Fix:** None was tried. A plan could lose its shards once no receipt needs them, or the history could be sent in parts.

**Test:** The expected failure `TestAnswerToAJoinDoesNotGrowWithEachRecovery` in `internal/simulation`.
