# A take-over never fenced a writer that appended faster than it read

State: fixed

**Found by:** a model tester of the backups.

**How it showed:** With 450 ms for each request and a writer that purged, every attempt failed for 170 s.

**Cause:** After a conflict, the take-over read the whole ledger and every new change file again.

**Fix:** It reads only the new segments, and appends at once, as does a successor of `recover`. Fencing before the plan was rejected: a restore that then fails would have ended the backups.
A checkpoint during the load still restarts it, from that checkpoint.

**Test:** `TestTakeOverFencesAWriterThatAppendsDuringEachLoad` in `internal/simulation`.

**Cost:** The catalog omits the previous writer's change files since the load.
