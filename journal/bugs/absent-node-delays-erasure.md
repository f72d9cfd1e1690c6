# After an absent node returns, a purged bound waits for a whole system history

State: fixed

**Found by:** a model tester of the fixes for watermarks and the ledger, on real processes. The fix of [known-bound-in-watermarks](known-bound-in-watermarks.md) (`2e0d2f2d`) caused it.

**How it showed:** A node had a replica on only one side of a bound, and was down from before the bound's purge until 117 s after it, with `--history 20s --erasure-deadline 135s`.
Its replica was rebuilt, and the bound was merged away after 24 s. The erasure was late, which the receipt stated.

| Build | Erased at | Runs | Key in the files at `erased`, searched in one run |
|---|---|---|---|
| With that fix | 150 to 152 s | 3 | No |
| With that fix, if the node has neither shard | 124 s | 2 | No |
| Just before that fix | 124 s | 3 | Yes |
| `6eb0c2a0` | 123 to 124 s | 3 | Yes |

By calculation, the added wait is 4.5 hours with the defaults, so an outage that ends 20 hours after the purge makes it late.

**Cause:** `ComputeAbsentWatermarks` lets only the side that the node never held advance, which stores a step at the bound. No round can level it until the node returns.
`requestClusterErasure` asks for no target meanwhile, so the system history starts after the return. Before that fix, it elapsed during the outage.

**Fix:** From cluster version 7 the directory [levels the merged shard](../stored-receipt-states.md) during the outage, so the system history elapses then.
If a hold made that side lag before the outage, the step still waits for the node.

**Test:** `TestPurgedBoundIsErasedSoonAfterAnAbsentNodeReturns` in `internal/simulation`.
