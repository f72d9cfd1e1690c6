# A lost change file causes no new base, so every later write is unrestorable

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** A change file was deleted 20 s after its upload. For 150 s no base followed, and `status` had no warning. The default restore was refused.

**Cause:** The directory's leader read each change file once, and then trusted its catalog, which checkpoints store.

**Fix:** Once a minute it compares 4,000 sequences of each stream with a listing, in turn (`repository/lost_files.go`). A span whose newest base precedes the end of a missing file is due, and `status` names
the file until then. Removing the file from the catalog was rejected: the catalog bounds the erasure of purged rows, which an incomplete listing must not advance. So `backup list` can still show
the times between the file and the new base; their restore fails, and `backup verify` names the file. A file that is damaged in place is still found only by `backup verify`.

**Test:** `TestChangeFileThatIsLostAfterTheCatalogHasItCausesOneNewBase` in `internal/simulation`; `TestKnownChangeFileIsLostUntilItReappears` and
`TestPassesFindALossInEachWindowOfALongStream` in `internal/backup/repository`.

**Cost:** Up to five pages of a listing per minute for each stream that continues a newest base. A stream of 30 days takes 81 passes.
