# A restore made a cluster without backups unless asked otherwise

State: fixed

**Found by:** a model reviewer of the promises.

**How it showed:** Without `--take-over`, the restored cluster confirmed purges that no ledger got, so another restore returned their rows. With it, a drill ended the backups of production.

**Cause:** The command had a default for a choice that only the operator can make, and did not look at the previous writer.

**Fix:** It needs `--take-over` or `--drill`, and `status` warns on a drill. A take-over watches the repository for the longest pause of a writer, and needs
`--fence-running-writer` if it changes. Taking over by default was rejected: every drill would fence production.

**Test:** `TestRestoreNeedsAChoiceAndFencesARunningWriterOnlyOnRequest` in `internal/cli`.

**Cost:** Scripts need a flag. A take-over within 10 minutes of the last write starts 14 s later.
