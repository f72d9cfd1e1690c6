# A named purge with a seal was reported as denied although it could hold its name

State: fixed

**Found by:** a model, by reading. Scripted nodes then showed it with the Go client of `0e3393e`.

**How it showed:** An attempt failed with `ABORTED` or `UNAVAILABLE`, which can follow its claim, and the retry was denied. The caller got `ErrPermissionDenied`, which promises an unchanged name.
No row is affected, since the rerun takes a new cutoff, but the name refuses other spans.

**Cause:** The clients converted a denial only after a separate claim, and a purge with a seal sends none.

**Fix:** They report an interruption for a denial after any attempt that can have claimed the name.

**Tests:** `TestSealedPurgeThatMayHoldItsNameIsNotReportedAsDenied` and `test_denial_of_a_sealed_purge_that_may_hold_its_name_is_an_interruption`.
