# Each restart on a full disk uses ballast for good

State: open

**Found by:** a model tester of earlier leads.

**How it showed:** On volumes that another program had filled, with about 1 MiB of ballast left after purges, a node failed to open its log after 23
to 29 restarts.

**Cause:** Each start creates a log segment and logs entries, and older segments are not reclaimed while the disk is full. This is inferred from the
segment numbers, and was not traced.

**Fix:** None was tried. A start on a full disk could continue its last segment.

**Test:** The expected failure `TestRestartsOnAFullDiskUseNoSpaceForGood` in `internal/store`.
