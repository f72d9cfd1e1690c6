# Reads of an unresolved key delay the other keys of its healthy shard

State: open

**Found by:** a model tester of earlier leads.

**How it showed:** A shard lost its quorum during a cross-shard write. While 64 callers read that write's key in the healthy shard through a follower,
most reads of an unrelated row of 1 MiB timed out there.

**Cause:** A forwarded read is charged the size of its shard's recent results in `readWindows`, and keeps the charge while the leader waits for the
unresolved write.

**Fix:** None was tried. The leader could answer at once that the key is blocked, so that the read waits outside the window.

**Test:** The expected failure `TestReadsThatWaitForAnUnresolvedKeyDelayNoOtherKey` in `internal/simulation`.
