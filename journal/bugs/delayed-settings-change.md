# An abandoned change of the purge settings undid a later one

State: fixed

A model tester of leads paused a node that had received a short receipt retention. After the operator had set 90 days, the node restored
the short one. Purge names expired, and a rerun removed a newer row.

**Cause.** The request carried nothing that ordered it against later changes. The node ran it after any delay, and again after each conflict.

**Fix.** [Fences](../fences.md).

**Tests.** `TestDelayedChangeNeverUndoesALaterOne`, `TestEveryChangingMethodHasAFence` and `TestCommandsFenceTheirChanges`.

**Cost.** That of [fences](../fences.md#cost).
