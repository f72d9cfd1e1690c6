# An abandoned drain, move or transfer undid a later one

State: fixed

A model tester of suspected bugs sent `DrainNode` and `MoveReplica` to a paused node. They ended a later drain, and moved a replica
that had been moved back. `TransferLeader` had the same gap.

**Cause.** The request carried nothing that ordered it against later changes. The node ran it after any delay, and again after each conflict.

**Fix.** [Fences](../fences.md). The process that executes the change logs it, so a pause of the node
that received it does not matter. Drains and transfers therefore need the directory.

**Tests.** `TestDelayedChangeNeverUndoesALaterOne`, `TestEveryChangingMethodHasAFence` and `TestCommandsFenceTheirChanges`.

**Cost.** That of [fences](../fences.md#cost).
