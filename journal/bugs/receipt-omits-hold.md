# A receipt omitted the hold that delayed it

State: fixed

**Found by:** the model that fixed [the old list of holds](stale-hold-list.md), by reading. A scripted simulation then showed it.

**How it showed:** On a deposed leader of the directory, the delays of a purge lacked an acknowledged hold.

**Cause:** The node refreshed its holds by a report, which its own outdated service answered. Only the evidence of erasure came from the confirmed leader.

**Fix:** The evidence names the leader's last record, and the node waits until it has that.

**Test:** `TestDeposedDirectoryLeaderNamesTheHoldThatDelaysAPurge` in `internal/simulation`.

**Cost:** One more report if the node's records are behind. No write.
