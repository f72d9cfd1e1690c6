# A large batch with a range delete never gets its default cutoff

State: open

**Found by:** a model tester of the clients.

**How it showed:** On an idle cluster, a Python batch of one range delete and 700,000 puts raised `CutoffTimeoutError` in ten of ten calls, and one of
300,000 puts in one of two. Nothing was applied. TypeScript failed likewise in its one run.

**Cause:** `_write_batch` copies the request and sums the size of every operation before it requests the cutoff. That uses up the 250 ms, and the
error then blames the nodes. TypeScript's `createRequest` also precedes the cutoff.

**Fix:** None was tried. The clients could request the cutoff first, as the Go client does while it encodes.

**Test:** The expected failure `test_cutoff_does_not_wait_for_the_size_check_of_its_batch` in `clients/python/tests/test_known_bugs.py`. It advances
the clock in the size check instead of sending a large batch, and does not cover the copy or TypeScript.
