# A simulated fault outlasted the end of the faults

State: fixed

**Found by** seed 16608 at `c50fbee`, in which a purge was not reported erased within the limit. The error was the simulation's.

**Cause.** Some seeds extend timers, at most until the faults end. That limit was converted to monotonic time, which a freeze stops. A node was frozen
for 29 s, so the 10 s timeout of its snapshot expired 39 s after the faults had ended, and the snapshot kept the old files until then.

**Fix.** A freeze counts towards each pending extension. The requested part of a timer still stands still. No limit changed.
With the correction applied only to that freeze, so that the schedule stays the same until then, the timeout expires 10 s after the end and the seed passes.

**Test.** `TestFreezeCountsTowardsATimersExtension` in `internal/env/simenv`.

**Cost.** Seeds with both faults have other schedules.
