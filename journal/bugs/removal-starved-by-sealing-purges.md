# Purges with a seal starve a removal, which then blocks every creation in its span

State: fixed

**Found by:** a model tester of the seals' priority and the memory limits, as the remainder of [a contended change of seals](seal-retry-livelock.md).

**How it showed:** On five healthy nodes with 16 shards, jobs purged single channels with a seal, 300 to 550 times a second, while one caller unsealed
the whole tenant. `RemoveSeal` failed after 30 s with an unknown outcome. Meanwhile `CreateSeal` of another channel of the tenant waited, and failed too.
`docs/seals.md` promises that an interrupted call gets priority. No data was lost, and no answer was wrong.

| Build | Jobs | Longest `RemoveSeal` | Longest `CreateSeal` |
|---|---|---|---|
| c2d327b, before priorities | 16 | 10.3 s | 0.23 s |
| c2d327b | 32 | timeout | 0.31 s |
| With priorities | 16 | 11.3 s | 11.0 s |
| With priorities | 32 | timeout | timeout, in 3 of 3 runs |
| With priorities; the jobs call `CreateSeal` and then a plain purge | 32 | 0.55 s | 1.9 s |

One job without a pause delayed `CreateSeal` by 15 s and 20 s. At about 30 purges a second, nothing was delayed.

**Cause:** `SendPurge` in `internal/purge/seal` checked no priority, so each purge made the removal's fence stale. Each stale attempt renewed
the removal's priority, which `checkSealPriorities` enforces against all later creations. The starvation is older than the priorities; the blocked
creation came with them. Reverting them would restore the livelock, which needs less load.

**Fix:** Before it is sent, a purge with a seal asks the leader of each of its shards, and waits while an overlapping removal has priority. It does not wait if it has
priority itself, which it gets from its first stale fence. So a removal waits only for the purges that are already stale, and a purge for the removals that already have priority.
An order by age was rejected: it needs a timestamp that the attempts of a purge share, and so a change of every client.
Priorities only delay, so safety still rests on the fences.

| Jobs, after the fix (one run each, on a loaded machine) | Longest `RemoveSeal` | Longest `CreateSeal` | Purges |
|---|---|---|---|
| 32 | 2.1 s, of 95 | 0.36 s | 19,749, none failed |
| 1 | 0.30 s, of 108 | 0.14 s | 1,063, none failed |

**Tests:** `TestRemovalCompletesAmongSealedPurges` and `TestPriorityOfAnAbandonedRemovalDelaysOnlyOverlappingPurgesWithoutPriority` in `internal/simulation`.
As an expected failure, the first required that the delayed purges and the creation succeed at their first attempt. Their fences precede the removal, so that would be unsafe.
It now lets each repeat once, as the clients do.

**Cost:** One more round trip to each of its shards for a purge with a seal, and one more field between nodes. After an abandoned removal, such a purge waits for up to 2 s.
