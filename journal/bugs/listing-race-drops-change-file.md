# A listing that overlaps two uploads drops the first from the catalog

State: fixed

**Found by:** a model tester of the operating environment.

**How it showed:** On ext4 with slow directory reads, the coverage ended at a file that existed, and `backup verify` passed.

**Cause:** `readdir` may omit an entry that is created meanwhile, and return a later one. The catalog took that for a loss, and never looked again.

**Fix:** A gap is listed again before it is reported, and in each later reading, as [for a 404](gateway-404-permanent-gap.md).

**Test:** `TestListingThatOmitsAChangeFileLeavesNoGap` in `internal/backup/repository`.

**Cost:** As there.
