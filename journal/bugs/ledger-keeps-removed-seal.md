# The ledger keeps a seal or policy that was removed

State: fixed

**Found by:** a model tester who looked for siblings of known bugs.

**How it showed:** Callers created and removed temporary seals in shards with a policy. A restore sealed 20 to 29 of 128 channels again. With the
kinds reversed, removed policies deleted rows.

**Cause:** The writer listed a shard's rules after its survey, and cached them under the survey's checksum. That identifies the immutable sets, and an
empty set has the same identity each time. A rule that existed only between two surveys changed no checksum.

**Fix:** The survey says which sets are empty, and the writer does not list those. Any other set never returns once it has changed, so the next survey
notices. A new writer reads all shards, which corrects a ledger of 0.9.0.

**Test:** `TestLedgerOmitsASealThatExistedOnlyBetweenTwoSurveys` in `internal/simulation`.

**Cost:** Two fields of a peer message.
