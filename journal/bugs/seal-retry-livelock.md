# A contended change of seals timed out

State: fixed

**Found by:** a model tester of the write path, as a regression of [atomic changes of seals](known-partial-seal.md).

**How it showed:** Eight jobs sealed, purged and unsealed single channels of a tenant with 16 shards, about 150 times a second. On a healthy
cluster of five nodes, `CreateSeal` of the tenant then failed after 30 s with an unknown outcome.

**Causes:** An attempt commits only if no opposite change overlaps it from its fence on.

1. Each stale fence used up a derived ID. A retry looked up every aborted ID in turn, after its fence was fixed, so it was more likely to be stale than the last.
2. Two phases make each change longer, and nothing ever stopped the opposite ones. This also affected `RemoveSeal` and a purge with a seal.
3. The home shard made a change wait for opposite ones even when its fence was already stale. A steady series kept it waiting until its timeout.

**Fix:**

1. The home shard skips the aborted IDs in one lookup. An ID is still used only after all earlier ones have aborted, so a call commits at most once.
2. A call whose fence is stale from its second ID on, or a purge whose fence is stale, gets priority. The leaders of its shards delay the lookups of
   opposite changes until it commits, or for 2 s. Of two calls, the earlier ID goes first; a purge precedes every removal.
   Priorities are only in memory and only delay, so the fences alone still keep a delayed change from undoing a later one.
3. A stale change is refused at once.

The longest creation in 20 s on real nodes, one run each on a loaded machine:

| Build | 8 jobs | 20 jobs |
|---|---|---|
| c2d327b, before atomic changes | 0.37 s | 7.5 s |
| Before the fix | timeout | not run |
| Part 1 alone | 3.5 s | timeout |
| All parts | 0.16 s | 0.13 s |

Rejected on paper: a new ID in the client after `STALE_FENCE`. It leaves other gRPC callers as they were, and a delayed attempt of the old ID could commit too.

**Tests:** Those of `internal/simulation/seal_retries_test.go`. Without part 1 a retry made 41 lookups, without part 2 eight attempts in a row failed,
and without part 3 a purge took 7 s.

**A later fix:** [Purges with a seal still starved a removal](removal-starved-by-sealing-purges.md), whose priority then blocked every creation in its span.

**Cost:** One request and two fields between nodes, and no change of stored data. Each purge with a seal sends one more request to each of its shards.
If a caller with priority gives up, opposite changes in its spans wait up to 2 s. A priority delays neither a change whose
span starts in another node's shard outside its own, nor one from a clock that is behind. A `CreateSeal` or `RemoveSeal` without an ID gets none.
