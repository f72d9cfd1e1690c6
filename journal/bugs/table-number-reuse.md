# A new table took the name of an absent one

State: fixed

In one of 75 runs with random file damage, a model tester of the disk fixes put absent files back, and one of them overwrote a new table. The table's ID reveals that, so the replica becomes corrupt.

**Cause.** Numbers continued after the highest one in the directory or the manifest. A table that was absent together with the manifest was in neither.

**Fix.** On a node that has recorded a loss, numbers continue after the start's Unix time in milliseconds, as those of log segments do after a loss.

**Test.** `TestNewTableDoesNotTakeTheNameOfAnAbsentOne` failed before. The tester's random run was not repeated.

**Cost.** Such a node's tables have names of 13 digits.
