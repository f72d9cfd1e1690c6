# After a restart, the rows of a released hold stayed readable past their deadline

State: fixed

**Found by:** a model tester of purges, holds and seals.

**How it showed:** A hold was released shortly after a rolling restart. Its overdue rows stayed readable for 37 s instead of 0.3 s; with the
default settings, for an hour.

**Cause:** A young process measures a step of the clocks from the shard's GC threshold. Under a hold that is as old as the hold, so the hold's age
counted as a step, and was delayed.

**Fix:** The shard also stores the threshold that its last `advance_gc` asked for, and the step is measured from the later of the two.

**Test:** `TestReleasedHoldEndsAtOnceAfterARollingRestart` in `internal/simulation`.

**Cost:** One field in the checkpoint's metadata. A shard of an earlier format lacks it, so a hold that is released within `--history` of the upgrade
can still end late.
