# An undo for one tenant made later restores return another tenant's purged rows

State: fixed

**Found by:** a model tester that followed the manual.

**How it showed:** One purge covered two tenants, and a live restore undid it for one. Later restores without `--undo` returned the rows of the other.

**Cause:** A mark has no span, and every restore exempted every marked purge.

**Fix:** A restore exempts only the purges that it names. A live one applies the other undone purges and lists them, since it can be repeated. A cluster restore cannot, and either silent
choice would lose a tenant or return a purged one. So it refuses until `--undo` or `--apply-undone` decides. The wrong marks of earlier releases no longer return rows either.

**Test:** `TestRestoreReturnsOnlyTheRowsOfThePurgesThatItNames` in `internal/cli`. The backup seeds name some undone purges and apply the others.

**Cost:** One flag. A cluster restore of a time before an undone purge needs it or `--undo`.
