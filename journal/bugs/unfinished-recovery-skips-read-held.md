# Until `recover finish`, purged rows are readable without `read-held`

State: fixed

**Found by:** a model tester of the fixes for holds in recoveries.

**How it showed:** In a successor with `--history 3s`, a user with only `read` got a row with `--at` 20 s after its purge.

**Cause:** A successor [collects no garbage](known-recovery-loses-hold-and-revocation.md) until `recover finish`. Its leaders requested no higher GC threshold, and that request is also where the history starts for `read-held`.

**Fix:** The leaders request the usual threshold with `keeps_versions`, which acts like a hold. That field needs cluster version 4. Below it, the leaders still lower the request, so such reads succeed until
`recover finish` or `upgrade finalize`.

**Test:** `TestVersionsThatAnUnfinishedRecoveryKeepsNeedReadHeld` in `internal/simulation`.

**Cost:** A new field of `AdvanceGC`.
