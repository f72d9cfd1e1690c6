# A slow take-over never fences an idle, running writer

State: open

- Group: Outages and crashes
- Trigger: The writer runs, and each request of the restoring cluster to the repository takes about 2 s or more
- Effect: `--take-over --fence-running-writer` does not finish, although [its load of the ledger does](slow-reader-never-loads-ledger.md)
- Workaround: Stop the writer first

**Found by:** a model tester of the fixes for watermarks and the ledger, on real processes. The fix of [slow-calls-delay-ledger](slow-calls-delay-ledger.md) (`c04181ab`) caused it for idle writers.
By reading, `6eb0c2a0` has it under frequent purges. The fix of [slow-reader-never-loads-ledger](slow-reader-never-loads-ledger.md) covers only the load that precedes it.

**How it showed:** An idle cluster had a schedule. A second cluster, whose requests to the repository took 2.1 s each, ran `backup restore --take-over --fence-running-writer`. No data was lost.

| Build | Only the requests for segments are slow | All requests are slow |
|---|---|---|
| With both fixes | Unfinished after 125, 225 and 700 s | Unfinished after 780 s |
| With both fixes, and the writer stopped | 37 s | Not run |
| With both fixes, at 1.2 s for each request | Not run | 115 s |
| `6eb0c2a0` | 100 and 106 s | 333 s |

**Cause:** After its load, `takeOver` must create the next segment before the writer does. An idle writer now appends every 2 s instead of every 8 to 10 s.
If over 2 s pass between the read of the missing segment and its creation, each attempt conflicts. The loop has no limit, and nothing asks the writer to pause.

**Fix:** None was attempted, for lack of time. The fix that caused it stays, because a ledger that lags can lose purges.
Left to try: a file that asks the writer to pause. An error after some conflicts would at least tell the operator to stop the writer.

**Test:** `TestSlowTakeOverFencesAnIdleRunningWriter` in `internal/simulation` is expected to fail.
