# A merge freezes a source that is written faster than it is copied

State: fixed

**Found by:** a model tester of replication.

**How it showed:** With `--snapshot-rate 2MiB`, `shard merge` took a source that received 6 MB/s. Each pass of the copy was over three times as large as the one
before. The source froze after the fourth, and its requests waited for 2 to 23 s instead of two log rounds.

**Cause:** Every live pass obeyed the rate of snapshots, and the source froze after four passes, whatever remained.

**Fix:** Only the first pass obeys that rate. The later ones copy what the source has accepted meanwhile, and continue for as long as they shrink.
Once three passes have followed the smallest later one, the merge is given up, and the source never freezes. Comparing a pass with only the previous one
gave up a copy that converged: after passes of 24, 18, 11 and 3 chunks, one slow round made the next 8.

**Test:** `TestMergeCatchesUpWithASourceThatExceedsTheSnapshotRate` and `TestMergeFreezesNoSourceThatOutpacesItsCopy` in `internal/simulation`.

**Cost:** A source that gets more than 512 KiB in each round of the target's log does not merge. The later passes can exceed `--snapshot-rate`, with one chunk in flight; not measured.
