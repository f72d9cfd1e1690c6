# A recovery cannot use the ballast

State: open

**Found by:** a model tester of earlier leads.

**How it showed:** Another program had filled one node's volume. Each `recover` failed with "cannot store its recovery state", although that node had
4 MiB of ballast, and left the other nodes frozen.

**Cause:** The server writes the recovery state, and the first files of a successor, outside the disk allocator.

**Fix:** None was tried. Those writes should release ballast as the store's do.

**Test:** The expected failure `TestRecoveryUsesTheBallastOfAFullDisk` in `internal/simulation`. The simulation has its own copy of the server's
handler, which a fix must change too.
