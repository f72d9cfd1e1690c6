# One 404 for an intact change file becomes a permanent gap

State: fixed

**Found by:** a model tester who followed earlier leads.

**How it showed:** A proxy answered one read of a listed file with 404. After the next checkpoint, `backup verify` passed, and the default restore
lacked all 104 later rows.

**Cause:** `AddChangeFiles` moved the stream's last sequence past a file that it could not read, and reported that only once.

**Fix:** Every file has a piece, so the sequences that a stream's runs omit are exactly its unread files. Each call derives these gaps, lists and
reads them again, and reports the newest that remains. That also repairs the catalogs of 0.9.0. A gap fails `verify` until it expires, but stops the
default restore and raises the alert only until a base supersedes it. Stopping at the gap was rejected: one lost file would end its stream's coverage
for good.

**Test:** `TestChangeFileThatTheStoreDeniesForAWhileLeavesNoGap` in `internal/backup/repository`, and
`TestGapThatABaseHasSupersededFailsOnlyTheVerificationAndItsOwnTimes` in `internal/simulation`.

**Cost:** One listing for each gap in each reading of the coverage; not measured.
