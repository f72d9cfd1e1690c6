# A delayed creation restored a released hold

State: fixed

A model tester of deletion paused a node that had received `CreateHold`. The retry and a release succeeded. The node resumed and stored
the hold again, which blocked erasure. The renewal of an export's hold could do the same.

**Cause.** The request carried nothing that ordered it against later changes. The node ran it after any delay, and again after each conflict.

**Fix.** [Fences](../fences.md). A release that finds no hold also fences the earlier creations of the same user.

**Tests.** `TestDelayedChangeNeverUndoesALaterOne`, `TestEveryChangingMethodHasAFence` and `TestCommandsFenceTheirChanges`.

**Cost.** That of [fences](../fences.md#cost).
