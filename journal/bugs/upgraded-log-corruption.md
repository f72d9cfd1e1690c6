# After the upgrade, a corrupt log stopped the node for good

State: fixed

A model tester of the disk fixes flipped a bit in a segment of the previous release. The node exited at every start with "names no owner".

**Cause.** A regression of the owner check. It took the last segment of the valid prefix for the last segment of the log.

**Fix.** If the damage precedes every segment that names an owner, the whole log counts as corrupt, and the usual repair follows. The prefix is not replayed, since it could be another node's.

**Test.** `TestCorruptionBeforeTheFirstOwnedSegmentStartsARepair`.

**Cost.** Such a node loses the valid prefix too. A node without peers does so only with `accept-data-loss`.
