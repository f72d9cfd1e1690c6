# Followers that fell behind on full disks cannot take part in a failover

State: partly fixed

- Group: Outages and crashes
- Trigger: Two full disks of a shard have no space for its new rows, and then a third node fails
- Effect: The shard stops, including its latest reads
- Workaround: Free space on one of those disks, or bring the third node back

**Found by:** a model tester of [the log budget](full-leader-cannot-restart.md).

**How it showed:** Two followers of five had 2 MiB free while 300 purges ran. After the healthy leader was killed, a successor won the election, but every latest get
timed out. No answer was wrong. `b80e273` does the same.

**Cause:** The leader stops at the budget only once no quorum has any left. Until then it logs entries that the full followers cannot store, so they fall behind.
A new leader serves latest reads after a quorum has logged its first entry, and a follower must first log all earlier ones.

**Why no share of the space fixes it:** The other three nodes can log any number of bytes, and the two followers have a fixed number. If those stopped at an eighth instead
of a quarter, they would have space for the election's entry, but not for the gap before it. A snapshot does not fit either. That leaves two designs, and neither was built:

| Design | Obstacle |
|---|---|
| Stop logging once two followers have spent their budget | Two full disks would then stop purges, cutoffs and the directory of a healthy majority, at once instead of after a third failure. |
| Serve latest reads before the first entry of the term commits | The leader does not know which of its last entries are committed. It would need a quorum to store that decision in another way. |

**Fix:** A full follower now truncates its log within a [reservation](../disk-allocator.md), so it keeps up with purges, cutoffs and reads.

**What is left:** It [falls behind](../full-minority.md) once the rows of puts do not fit. Those rows then have three copies, as if two nodes had failed, and `status` counts them so.
Freeing space on one of the disks, a move of its replica, or the return of the leader prevents or ends the outage.

**Test:** `TestShardWithTwoFullFollowersSurvivesAFailover` in `internal/store`. `TestShardWhoseRowsFitOnThreeDisksSurvivesAFailover` is an expected failure.
