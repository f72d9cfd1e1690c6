# A finalization that fails halfway keeps some nodes from rolling back

State: open

- Group: Outages and crashes
- Trigger: `upgrade finalize` fails after some nodes have stored the version
- Effect: Those cannot return to the earlier release
- Workaround: Repair the cause, and finalize again

**Found by:** the project's own review; the journal admitted it.

**How it showed:** One node cannot store the new version, so `upgrade finalize` fails and the cluster keeps its version. The nodes that have stored it
refuse to start with the earlier release.

**Cause:** Every node [stores the version before the directory raises it](../version-gates.md), and nothing releases a node if that never happens.

**Fix:** None was tried. It needs an abort that is fenced against a concurrent finalization.

**Test:** The expected failure `TestNodeRollsBackAfterAFailedFinalization` in `internal/directory`.
