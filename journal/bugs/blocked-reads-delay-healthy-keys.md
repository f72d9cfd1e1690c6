# Reads of an unresolved key delay the other keys of its healthy shard

State: fixed

**Found by:** a model tester of earlier leads.

**How it showed:** A shard lost its quorum during a cross-shard write. While 64 callers read that write's key in the healthy shard through a follower,
most reads of an unrelated row of 1 MiB timed out there.

**Cause:** A forwarded read is charged the size of its shard's recent results in `readWindows`, and kept the charge while the leader waited for the
unresolved write.

**Fix:** From cluster version 5, a charged read names how long a write may have blocked reads. The leader refuses it beyond that, at once if the write is that old already,
and the read waits for its next attempt outside the window. The limit is 50 ms and half of the call's age, so a series of slow writes cannot starve it.

**Test:** `TestReadsThatWaitForAnUnresolvedKeyDelayNoOtherKey` in `internal/simulation`. On six processes, all 481 unrelated reads succeeded, with a median of 10 ms.

**Cost:** A charged read has a few more bytes, and a timer on the leader. After a stall of over 50 ms, it ends with its next retry instead of at the resolution.
