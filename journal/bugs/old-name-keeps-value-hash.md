# The name of a purge of release 0.1.0 keeps a hash of erased values

State: fixed

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** After the values of a named batch were erased, the directory still held a SHA-256 that covers them, so a reader of its
files could confirm a guess.

**Cause:** Claims of format version 1 include the batch's values in their fingerprint, and last as long as the receipt.

**Why the rerun cannot stay:** The hash is all that remains of the batch's keys, so it cannot be converted to one without the values. Whatever is
derived from it and still tells the original batch from another also confirms a guess. Without it, either another batch passes for the original and
its puts are lost, or the original's rerun is refused.

**Fix:** The directory's leader empties these fingerprints in one pass, and their names refuse every rerun. A fingerprint that equals the hash of its receipt's spans covers
no value, and stays, so the reruns of committed plain purges still work. A claim does not state its format: the pass takes those without the later fields, whose purge precedes the first receipt of a later release.

**Test:** `TestNameOfFormatVersion1KeepsNoHashOfErasedValues` in `internal/simulation`.
