# Injected bugs

## Problem

A simulation that passes shows little until it is seen to fail. Each bug below was injected alone into a
scratch copy, and `TestSeeds` ran from seed 1 until its first failure, for at most 1,000 seeds. If none
failed, the scripted scenarios and the tests of `shard`, `coordinator` and `store` ran.

## Caught by seeds

| Bug | First seed | Symptom |
|---|---|---|
| Acknowledge an append before the fsync | 45 | Raft panics: commit beyond the log |
| The log skips its fsync | 299 | Lost row |
| A table skips its fsync | 39 | Lost row |
| Truncate the log before the checkpoint | 5 | Lost row |
| Skip the rejoin | 2 | Raft panics |
| The witness ignores the position | 9 | Raft panics |
| The rejoin ignores lost entries | 19 | No progress |
| A latest read skips the leadership confirmation | 72 | Stale read |
| A write at the cutoff survives | 3 | Resurrected row |
| A tombstone takes effect at its cutoff | 2 | Partial write |
| Drop a tombstone early | 2 | Resurrected row |
| Drop a point delete that hides another table's version | 6 | Digests differ |
| Restamp a retry | 1 | Duplicate write |
| Take the cutoff from one replica | 6 | Timestamp order |
| The highest timestamp ignores the checkpoint | 64 | Apply refuses a timestamp |
| A decision is not stamped above its commit | 2 | Timestamp order |
| Acknowledge at the decision | 2 | Timestamp order |
| A duplicate prepare is restamped | 853 | Lost row |
| A prepared part never asks its home | 726 | No progress |
| A split copies pending writes | 11 | Duplicate write |
| A split drops prepared parts | 20 | Lost row |
| A read checks the span only before it waits | 63 | Lost row |
| A read ignores prepared writes | 12 | Lost row |
| A read ignores the GC threshold | 2 | Lost row |
| The GC threshold passes a prepared write | 112 | Digests differ |

## Caught only by other tests

| Bug | Test |
|---|---|
| A recovery election needs only a majority | `TestShardWaitsWhenOnlyAnOldDiskCanCompleteAMajority` |
| A vote request leaves before its fsync | `TestCandidateDoesNotWinBeforeItsTermIsDurable` |
| A latest read keeps its first timestamp (300 seeds) | `TestLatestReadWaitsForAWriteThatAnotherShardHasShown` |
| A commit applies a late prepare | `shard.TestScripts` |
| The last decision wins | `shard.TestScripts` |
| The erasure watermark ignores the log | `store.TestMoveReplacesLeaderAndErasesItsFiles` |

Seven fixes of [the simulation's findings](simulation.md) were reverted too, and each fails its scenario.

## What the first round changed

- **The skipped confirmation survived 1,500 seeds.** Reads rarely reached a deposed leader, and those that
  followed a write started at the same virtual instant as its acknowledgement, which the checker takes as
  concurrent. Clients now read from every node that claims to lead, a nanosecond later.
- **The unstamped decision survived,** because the clocks on peer frames already raise the participant. Some
  seeds now push one shard more than the maximum offset ahead.
- **The early vote request survived every test.** A restarted candidate is unverified, so it seldom gets to
  win its term again. It now has a scenario.
- **One regression scenario passed without its fix.** The snapshot's rate limit does not delay the first
  chunk, and the snapshot had only one.
