# A feed's catch-up on one often rewritten row takes quadratic time

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** One row of 50 kB was rewritten 16,000 times. A feed had 8,923 of the puts after 60 s. With distinct keys it had all in 3 s.

**Cause:** Versions are stored newest first, so each page in `lsm/change_page.go` read all remaining versions of the key, and kept only the oldest.
A continuous backup reads the same pages.

**Fix:** A page stops reading a key once that exceeds its size. If the key is its first, it reads the key in reverse, which skips the blocks that precede the
window, and ends when the page is full. A page of a single key begins that way.

**Test:** `TestPagesOfOneKeyTakeLinearWork` in `internal/lsm`. In the reproduction, the feed has all 16,000 puts after 3 s.

**Cost:** The reverse reads pass through the block cache.
