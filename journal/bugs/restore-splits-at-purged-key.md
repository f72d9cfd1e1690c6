# A restore made a purged key a shard's bound

State: fixed

**Found by:** a model reviewer of the design.

**How it showed:** The whole key of a held, purged row stayed in `shard list` after its receipt said `erased`.

**Cause:** The restore split at the first stored version of a run, even a hidden one.

**Fix:** It splits at the shortest prefix of a visible row that is not below the run. The bounds still count as manual, and a later purge removes them like any other.
Those that 0.9.0 has made need `shard merge`.

**Test:** `TestRestoreSplitsAtNoPurgedKey` in `internal/simulation`.

**Cost:** A span that has only purged, held rows is restored into one shard.
