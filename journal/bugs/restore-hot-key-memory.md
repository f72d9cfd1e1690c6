# A restore keeps every version of one key in memory

State: open

**Found by:** a model tester of the public interfaces.

**How it showed:** One row of 4 MB was overwritten 300 times after the base. Restoring it took a node of 256 MiB to 1,200 MiB.

**Cause:** `addChange` stores each version, although only the newest is restored unless the key is held. `shortenSpan` never drops the first key, and
raises `MaxChangeBytes` instead.

**Fix:** None was tried. Superseded versions could be dropped whenever the changes are sorted, and those of a held key streamed.

**Test:** The expected failure `TestVersionsOfOneKeyStayWithinTheChangeBudget` in `internal/backup/repository`.
