# An abandoned decommission started after its cancellation

State: fixed

A model tester of leads sent a decommission to a paused node, and cancelled it on another. The first node resumed, and the target was
removed for good.

**Cause.** The request carried nothing that ordered it against later changes. The node ran it after any delay, and again after each conflict.

**Fix.** [Fences](../fences.md). The cancellation of an active node is logged although it alters nothing.

**Tests.** `TestDelayedChangeNeverUndoesALaterOne`, `TestEveryChangingMethodHasAFence` and `TestCommandsFenceTheirChanges`.

**Cost.** That of [fences](../fences.md#cost).
