# A Node.js purge with the default cutoff succeeded under the name of a retention purge

State: fixed

**Found by:** a model tester of purges. A model that read the example found the scan.

**How it showed:** After `delete-range --written-before 90d --name N`, a purge of the same span with the default cutoff and that name returned
`alreadyRun`, and removed nothing. A rerun whose cutoff timed out failed, although it needs none. `scanRows` without a span yielded no row and no error.

**Cause:** The example set neither `cutoff_argument` nor `requires_claim`. Its scan loop ended at an absent span, also before the first page.

**Fix:** It sets both as the other clients do, and refuses a scan without a span.

**Tests:** "a purge with the default cutoff is refused under the name of one with another cutoff", "only the rerun of a named purge needs no cutoff"
and "an invalid cutoff, name, option or bound removes nothing" in `clients/typescript/tests`.

**Cost:** None.
