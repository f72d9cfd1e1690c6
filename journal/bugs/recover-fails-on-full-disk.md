# A recovery cannot use the ballast

State: fixed

**Found by:** a model tester of earlier leads.

**How it showed:** Another program had filled one node's volume. Each `recover` failed with "cannot store its recovery state", although that node had
4 MiB of ballast, and left the other nodes frozen.

**Cause:** The server writes the recovery state, and the first files of a successor, outside the disk allocator.

**Fix:** The recovery state, the directory's cache of the successor, the markers and new directories release ballast as the store's files do.

**Test:** `TestRecoveryUsesTheBallastOfAFullDisk` in `internal/simulation`, which has its own copy of the server's handler. On real processes, the reproduction
passed with 0 and with 24,576 free bytes.

**Cost:** None.
