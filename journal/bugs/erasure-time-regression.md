# The time of erasure moves past the deadline after an outage

State: fixed

**Found by:** a model tester who followed the suspects of a review.

**How it showed:** A purge was `erased` 3 s before its deadline. After an outage of all nodes, its receipt said that the deadline was
missed.

**Cause:** Until a periodic mark covered the purge, `GetPurge` answered with the node's wall clock, and afterwards with the mark's later
time.

**Fix:** Without a mark, `GetPurge` first stores a row for the purge, and answers with the earlier of the two timestamps. Writing a mark
instead was rejected: marks carry the running time, which only the directory's leader counts.

**Test:** `TestErasureTimeDoesNotMoveToALaterMark` in `internal/purge/receipt`.

**Cost:** At most one more row in the directory for each purge, and one more read for each lookup of an erased purge; not measured.
