# Returning a tenant to an export left it empty without a word

State: fixed

**Found by:** a model tester that followed the manual.

**How it showed:** A purge since the export had been undone. The recipe's `import` left out every row as purged, and exited with 0.

**Cause:** A load exempts only the purges that it names, as it must, but nothing said which purge had applied.

**Fix:** If rows were left out, the import lists the later purges of its span that are undone or given up, and says that `--undo` exempts them. Exempting them all
would [return other tenants' rows](partial-undo-restores-other-tenant.md).

**Test:** `TestRestoreReturnsOnlyTheRowsOfThePurgesThatItNames` in `internal/cli`.

**Cost:** One page of receipts after such an import; not measured.
