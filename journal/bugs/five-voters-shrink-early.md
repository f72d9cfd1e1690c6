# Five new voters became four if the directory's leader was lost at once

State: fixed

**Found by:** a model tester of the fix for [destroyed voters](destroyed-voter-remains.md). `b80e273` does not have it.

**How it showed:** A fifth node joined four founders, and became a voter. The directory's leader was killed within half a second, and declared destroyed. The shards then had four voters. No row was lost.

**Cause:** The fifth voter was added before the directory had stored that five nodes ran together, and the next leader could not see five.

**Fix:** After a registration in such a cluster, no move is planned until every node has had two turns to report, and the result is stored. A cluster in which
a node is silent from then until it is declared destroyed has never had five running nodes, and ends with four voters, whose quorum is also three.

**Test:** `TestFiveVotersRemainIfTheDirectorysLeaderIsLostAsTheyForm` in `internal/directory`.

**Cost:** The fifth node of a cluster gets its replicas up to 2 s later.
