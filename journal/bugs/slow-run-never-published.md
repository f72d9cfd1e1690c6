# At a low `--backup-rate`, a shard never gets a base

State: open

**Found by:** a model tester of the order of bases. Release 0.11.0 has it too.

**How it showed:** On a saturated machine, the base of a shard of 165 MiB at 1 MiB/s timed out after 600 s, was deleted and began again, in two of two runs. `status` warned that the backups were delayed.
Later attempts ran only in the simulation.

**Cause:** A run ends only after 256 MiB, but its call has a timeout of 10 minutes. By reading, a node's four runs share its rate, so that happens below 1.7 MiB/s, or 6.8 MiB/s on a saturated node.

**Fix:** None was tried. A run could also end after a time, which would lessen the work that a change of leader discards too.

**Test:** The expected failure `TestBaseFinishesWhenARunOutlastsTheWorkTimeout` in `internal/simulation`.

**Cost:** None.
