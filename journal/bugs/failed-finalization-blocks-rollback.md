# A finalization that fails halfway keeps some nodes from rolling back

State: open

**Found by:** the project's own review; the journal admitted it.

**How it showed:** One node cannot store the new version, so `upgrade finalize` fails and the cluster keeps its version. The nodes that have stored it
refuse to start with the earlier release.

**Cause:** Every node [stores the version before the directory raises it](../version-gates.md), and nothing releases a node if that never happens.

**Fix:** None was tried. It needs an abort that is fenced against a concurrent finalization.

**Test:** The expected failure `TestNodeRollsBackAfterAFailedFinalization` in `internal/directory`.
