# The name of a purge of release 0.1.0 keeps a hash of erased values

State: open

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** After the values of a named batch were erased, the directory still held a SHA-256 that covers them, so a reader of its
files could confirm a guess.

**Cause:** Claims of format version 1 include the batch's values in their fingerprint, and last as long as the receipt.

**What is left:** No fix was attempted. The hash cannot be converted without the batch. Dropping it would let a rerun with other mutations
pass for the original.

**Test:** `TestNameOfFormatVersion1KeepsNoHashOfErasedValues` in `internal/simulation`.
