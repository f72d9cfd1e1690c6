# A node on a tight disk ignored the log that it had set aside

State: fixed

A model tester of the disk fixes removed a middle segment on three nodes for one start, put it back and ran `recover`. With a log of 57 MiB and 122 MiB free, two writes
and a purge were lost. With 72 MiB free, 189 writes were, where the release before [the fix for absent files](absent-file-erases-log.md) lost one.

**Cause.** Every start wanted room for twice the whole prefix, and otherwise skipped the copy without a word. The replica then entered the recovery with a short log, and the repair removed the old segments.
Without room, a log with a corrupt segment was cut in place.

**Fix.** A start copies only the entries that the live log lacks, so an interrupted copy continues. It needs room for those and for the log's part of the disk reserve. Otherwise the node
does not start, keeps its files, and names the space that it needs. `recover` then lists it as missing. `accept-data-loss` gives the entries up. `recover` also says that absent files should be put back first.

Starting with a warning was rejected: `recover --yes` would still have lost the intact prefix.

**Tests.** `TestReturnedSegmentIsUsedWithSpaceForOneCopy`, `TestNodeWithoutSpaceForACopyKeepsItsLog`, `TestNodeWithoutSpaceForAReturnedSegmentDoesNotIgnoreIt`,
`TestInterruptedCopyContinuesInItsSpace` and `TestAcceptedLossCutsALogWithoutSpaceForACopy` all failed before. Five processes now lose nothing at either size.

**Cost.** A node with a damaged log stays down until an operator acts, unless its free space holds that log plus a quarter of the disk reserve.
One flipped bit on one node of five is enough, on a disk that still accepts puts, where `c2d327b` repaired itself: [a later fix](one-bit-refuses-start.md) removed the copy and the refusal, and changed these tests.
A copy that fitted could also [leave no room to catch up](copy-fills-disk.md). The start that finds the damage reads the log once more. No time was measured.
