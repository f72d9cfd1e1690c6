# The plans of all recoveries outgrow the answer to a join

State: fixed

**Found by:** a model tester of earlier leads.

**How it showed:** After eight recoveries of a cluster with 300 bounds of 4 KB, a new node logged "received message larger than max" for good. By
extrapolation, 9,000 shards with short bounds needed about 17 recoveries.

**Cause:** Every plan is kept, with the bounds of all its shards, and `Directory.Register` returns all of them in one message, whose limit was 17 MiB.

**Fix:** A joining node accepts an answer of up to gRPC's 2 GiB. It keeps the whole history in memory anyway, so the lower limit protected nothing.

**Second fix:** From cluster version 7, [a plan is trimmed](../trimmed-plans.md) to its members and the IDs of its given-up purges. Only recoveries that follow each other while a shard stays lost still add all bounds.

**Test:** `TestJoinAcceptsAHistoryAboveTheLimitOfOtherMessages` in `internal/server/formation`. `TestAnswerToAJoinDoesNotGrowWithEachRecovery` in `internal/simulation`.

**Cost:** None.
