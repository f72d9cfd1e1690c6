# On nodes of 0.9.0, another undo makes a running live restore return purged rows

State: fixed

**Found by:** a model tester of the fix of [live-undo-on-old-nodes](live-undo-on-old-nodes.md), whose remainder it is.

**How it showed:** A purge covered two tenants. During the live restore of one, another command undid that purge for the other. The restore returned all 40 purged rows with exit code 0, in three of three runs. Upgraded nodes return none.

**Cause:** A node of 0.9.0 exempts every `undone` purge, and lists them again for each page. The command checks only before the first.

**Fix:** Those nodes cannot be changed, and any check by the command precedes a page that the mark can overtake. So the client refuses every restore below cluster version 6,
and no node of this release runs beside one of 0.9.0: see [the one baseline](../one-baseline.md). The commands of earlier releases keep the bug.

**Test:** `TestRollingUpgradeOfAnUnfinalizedClusterIsRefused` in `internal/compatibility`. The earlier reproduction went with the source of 0.9.0.

**Cost:** None.
