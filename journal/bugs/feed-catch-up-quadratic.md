# A feed's catch-up on one often rewritten row takes quadratic time

State: open

**Found by:** a model tester of the clients.

**How it showed:** One row of 50 kB was rewritten 16,000 times. A feed had 8,923 of the puts after 60 s. With distinct keys it had all in 3 s.

**Cause:** Versions are stored newest first, so each page in `lsm/change_page.go` reads all remaining versions of the key, and keeps only the oldest.

**Fix:** None was tried. A page could seek to its window's end within the key, and choose that end from the sizes of the blocks.

**Test:** The expected failure `TestPagesOfOneKeyReadEachVersionAFewTimes` in `internal/lsm`.

**Cost:** None.
