# A change of holds through an outdated node restored the old `--history`

State: fixed

**Found by:** a model tester of purges, holds and seals.

**How it showed:** One node was cut off while the others restarted with a longer `--history`. As its links returned, it released a hold.
Reads of 14 s before then failed for good, on unrelated shards.

**Cause:** Every update of the GC policy selected the retention anew, from the calling node's copy of the node records. The leader corrected it
within 250 ms, but shards had advanced their thresholds by then.

**Fix:** After the first policy, only the directory's leader changes the retention, and only if its copy has the policy that it replaces.
Waiting for a fresh copy before every attempt was rejected without a trial: it would undo the fairness between callers that race.

**Test:** `TestHoldThroughAnOutdatedNodeKeepsTheRaisedHistory` in `internal/simulation`. Its first form passed without the fix, because the node's
report arrived first. It now holds the reports back.

**Cost:** None.
