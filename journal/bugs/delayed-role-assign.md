# An abandoned assignment restored a revoked user

State: fixed

A model tester of leads paused a node that had received `role assign`. It resumed after the assignment was repeated and reversed, and
the user regained access.

**Cause.** The request carried nothing that ordered it against later changes. The node ran it after any delay, and again after each conflict.

**Fix.** [Fences](../fences.md). Each role is one object.

**Tests.** `TestDelayedChangeNeverUndoesALaterOne`, `TestEveryChangingMethodHasAFence` and `TestCommandsFenceTheirChanges`.

**Cost.** That of [fences](../fences.md#cost).
