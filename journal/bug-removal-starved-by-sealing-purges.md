# Purges with a seal starve a removal, which then blocks every creation in its span

State: open

**Found by:** a model tester of the seals' priority and the memory limits, as the remainder of [a contended change of seals](bug-seal-retry-livelock.md).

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

**Cause:** `sendPurge` in `internal/purge/seals.go` checks no priority, so each purge makes the removal's fence stale. Each stale attempt renews
the removal's priority, which `checkSealPriorities` enforces against all later creations. The starvation is older than the priorities; the blocked
creation came with them. Reverting them would restore the livelock, which needs less load.

**Recommended fix, not attempted:** Order purges and removals by age, as creations and removals are. Before it is sent, a purge with a seal would wait for an
overlapping removal that has priority and an earlier ID. A purge now has a new ID in each attempt and precedes every removal, so it needs a timestamp that
its attempts share; otherwise removals could starve it, or each could wait for the other. Priorities only delay, so safety would still rest on the fences.
The cost is one more lookup for each purge with a seal, and a delay of up to 2 s after an abandoned removal.

**Workaround:** Pause the purges during the removal, or call `CreateSeal` and then purge without a seal.

**Test:** The expected failure `TestRemovalCompletesAmongSealedPurges` in `internal/simulation` shows both the starved removal and the blocked creation.
