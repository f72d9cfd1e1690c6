# A primary with a cut link kept its claim

State: fixed

**Found by:** a model tester.

**How it showed:** After its link to a cell mate was cut, a primary led nothing, but `liveness_is_primary` stayed 1, and its cell mates did not even out their loads.

**Cause:** The transfers around a cut link and the leadership controller did not know of each other.

**Fix:** A node that has not reached a cell mate for 2 s, while the third one does, accepts no leadership, and so is no primary.

**Test:** `TestPrimaryWithACutLinkToACellMateLosesItsRole` in `internal/directory`.

**Cost:** Both ends of that link also take no leadership of a linked cell.
