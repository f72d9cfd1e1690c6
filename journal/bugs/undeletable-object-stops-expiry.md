# One object that cannot be deleted stops the expiry of the others

State: fixed

**Found by:** a model tester who followed earlier leads.

**How it showed:** The server refused to delete one base file. 46 change files outlasted three times `--keep`, one with a purged value.

**Cause:** The first error ended a pass, and each pass began with the same file.

**Fix:** The expiry, the removal of abandoned bases and that of old segments continue after an error, as does the examination of the streams. The
error is still reported, and the receipts still name the repository.

**Test:** `TestFileThatCannotBeRemovedDelaysNoOtherAndIsNoDamage` in `internal/simulation`.

**Cost:** During an outage, a pass tries every expired file; not measured.
