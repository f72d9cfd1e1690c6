# Undoing a policy's latest purge returned the rows of its earlier ones

State: fixed

**Found by:** a model that reviewed the design.

**How it showed:** `import --undo` of a policy's second, erased purge loaded a row that the first had removed.

**Cause:** The latest erased receipt replaces the earlier ones, so a load that exempts it knows none of them.

**Fix:** `MarkPurgeUndone` refuses the receipt in `policy-latest/` unless the request names the policy. Storing the replaced cutoffs would need a new format, and loads that name policies.
The check and the mark are separate operations, so a mark that coincides with the receipt's first replacement pass is not refused.

**Test:** `TestReceiptThatReplacesOthersIsUndoneOnlyByItsPolicy` in `internal/cli`.

**Cost:** One read for the mark of a policy's purge; not measured.
