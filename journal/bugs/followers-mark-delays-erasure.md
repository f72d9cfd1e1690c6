# A purged bound that only the followers have marked is erased late

State: fixed

**Found by:** a change of the replication's timing, after which the only seed of this scenario's test failed.

**How it showed:** With a deadline of 20 s, the erasure took 18.8 to 22.2 s in 24 seeds without that change, and 18.8 to 21.1 s with it. About half of each were late.

**Cause:** A follower reported its mark only once the erasure target had passed the purge. The merge and the rewrites that follow it then began when they should have ended.

**Fix:** It reports the mark when the GC threshold passes it, which is when a leader with the mark begins the merge. The erasure now takes 11.2 to 14.4 s in 8 seeds.

**Test:** `TestMarkOfOnlyTheFollowersRemovesABound` in `internal/simulation`.

**Cost:** The followers of any shard with a purged bound send their leader a small request on each pass until the merge; not measured.
