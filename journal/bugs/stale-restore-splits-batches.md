# `--allow-stale` divided the batches of healthy shards

State: fixed

**Found by:** a model tester that followed the leads of others.

**How it showed:** 11 of 12 healthy spans were restored at their own times, at most 8 ms apart. Up to 7 batches were partial.

**Cause:** The default time was the highest end of any span.

**Fix:** It is the newest time that covers every span within 30 s of the highest. It is later only if a span would otherwise return to the period before a gap.

**Test:** `TestStaleRestoreGivesHealthySpansOneTimeAndKeepsItsPlan` in `internal/backup/repository`.

**Cost:** Healthy spans can be restored up to 30 s before their end, as without the flag.
