# Seals keep a purged bound from being merged away

State: fixed

**Found by:** a model tester who checked a record of clients' requests.

**How it showed:** A shard with 100,000 seals began inside a purge, which was never erased.

**Cause:** A merge carries at most 8 MiB of seals and results, and seals outlast the purge.

**Fix:** Such a shard first splits at a prefix of its first seal or policy, and only the part before that merges. No purge waits for a bound that is a prefix of a
seal's.

**Test:** `TestSealsDoNotDelayTheErasureOfABound` in `internal/simulation`.

**Cost:** One split. Not measured.
