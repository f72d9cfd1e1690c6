# `import` advised an as-of time that returned deleted rows

State: fixed

**Found by:** a model tester that followed other testers' leads.

**How it showed:** For the export of a restored scratch cluster, the error advised `--exported-at` with the export's time. That loaded the rows which production had deleted since the restored time.

**Cause:** The advice assumed that the other cluster had received every deletion, and named only the clocks as a condition.

**Fix:** The error asks for the time through which the export reflects this cluster's deletions, and says what that is for a restored cluster and for a copy. A field in the header
was rejected: existing exports and staging copies would lack it.

**Test:** `TestImportNeitherRestoresNorDropsRowsSilently` in `internal/cli`.

**Cost:** None.
