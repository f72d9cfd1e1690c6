# A latest scan has the later of two puts and lacks the earlier

State: open

**Found by:** the project's own review; the manual or the journal admitted it, and a model tester of the clients' record showed it without
clock skew.

**How it showed:** A client put a key on one shard, waited, and put a key on another. A concurrent latest scan returned only the second.

**Cause:** The scan reads at the highest timestamp that its shards report. The first shard reports before both puts, and then stamps its put
ahead of the clocks, because of skew or a read ahead of the clock. The second leader has not heard of that timestamp, so its later put gets
a lower one.

**What is left:** No fix was attempted. Each leader would have to stop stamping between its report and the read's timestamp, which stalls
writes behind every scan of several shards.

**Test:** `TestLatestScanThatHasALaterPutHasTheEarlierOne` in `internal/simulation`.
