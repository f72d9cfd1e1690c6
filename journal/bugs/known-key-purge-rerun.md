# The rerun of an interrupted purge by key removed a newer row

State: fixed

**Found by:** a model tester of the deletions.

**How it showed:** A run claimed its name and lost its connection. Another client put the key again. The rerun succeeded, and the new row was gone.

**Cause:** A point delete ignores cutoffs, and the claim stored none for it. The point deletes of a batch with range deletes had the same fault.

**Fix:** The first run stores a default cutoff of its deleted keys in the claim. A later run, and its preview, read the keys, and are refused if one has a row above it.
That read alone would miss a put just before the commit, so the rerun is also a verified write: the shards read the keys at the commit timestamp, and abort it.

Turning the keys into range deletes would complete the purge instead of refusing it. That was rejected by argument: a write has one cutoff, which in a mixed batch belongs to the spans,
and range deletes need another permission. Leaving out the rewritten keys would let a restore return their old rows.

Below cluster version 4, and for an older claim, the time of the claim stands for the cutoff. Below that version only the read protects the rows.

**Test:** `TestRerunOfInterruptedPointDeletesRemovesNoNewerRow` and `TestRerunOfInterruptedPointDeletesKeepsARowThatPrecedesOnlyItsCommit` in `internal/simulation`.

**Cost:** A first run with point deletes polls the shards of its keys once more, and a rerun reads them; not measured. A refused rerun leaves all of its keys, so its caller must purge them under another name.
