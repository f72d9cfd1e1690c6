# A delayed release removed a later legal hold

State: fixed

A model tester of deletion paused a node that had received `ReleaseHold`. The retry succeeded elsewhere, and the caller created a new hold
with that name. The node resumed and removed it, so the held versions were erased.

**Cause.** The request carried nothing that ordered it against later changes. The node ran it after any delay, and again after each conflict.

**Fix.** [Fences](../fences.md). A retry that meets its own release succeeds, and leaves a later hold alone.

**Tests.** `TestDelayedChangeNeverUndoesALaterOne`, `TestEveryChangingMethodHasAFence` and `TestCommandsFenceTheirChanges`.

**Cost.** That of [fences](../fences.md#cost).
