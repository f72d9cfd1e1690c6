# Undoing a policy's latest purge returned the rows of its earlier ones

State: fixed

**Found by:** a model that reviewed the design.

**How it showed:** `import --undo` of a policy's second, erased purge loaded a row that the first had removed.

**Cause:** The latest erased receipt replaces the earlier ones, so a load that exempts it knows none of them.

**Fix:** `MarkPurgeUndone` refuses the receipt in `policy-latest/` unless the request names the policy. Storing the replaced cutoffs would need a new format, and loads that name policies.
A first version only read that row before the mark, and a delayed mark still followed the replacement. Each of the two writes now has a precondition on the other's row.

**Test:** `TestReceiptThatReplacesOthersIsUndoneOnlyByItsPolicy` in `internal/cli`, and `TestDelayedMarkFailsOnceItsReceiptHasReplacedOthers` in `internal/simulation`.

**Cost:** One read for the mark of a policy's purge, and a replacement writes 100 receipts at a time instead of 256; not measured.
