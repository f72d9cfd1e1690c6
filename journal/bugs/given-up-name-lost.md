# A `given_up` purge from the ledger lost its name

State: fixed

**Found by:** a model that reviewed the design, for a successor, and a model tester of its siblings, for a restore.

**How it showed:** `purge list` showed the receipt as `given_up`, but `purge status NAME` found nothing, and the rerun removed newer rows.

**Cause:** A successor and a restore stored such a receipt without its name and claim, in case a later purge had them. Reruns asked only the recovery plans whether a purge was given up, and never the marks.

**Fix:** Both [give a name to its newest receipt](restore-drops-kept-name.md), and keep the claim of a later run. A rerun reads the mark, and never has a higher cutoff than the given-up receipt.
Until a successor has read the ledger, an unknown name needs an explicit cutoff, even after `recover finish`.

**Test:** `TestRestoredNameBelongsToItsNewestReceipt` and `TestSuccessorRefusesUnknownNamesUntilItHasReadTheLedger` in `internal/simulation`.

**Cost:** One more read for the rerun of a committed purge; not measured. A successor that cannot read its repository refuses new names with a default cutoff until it can, or is detached.
