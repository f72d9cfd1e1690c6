# Many new clients in one busy process missed their cutoffs

State: fixed

**Found by:** the reports that `measure` keeps after a failed call.

**How it showed:** In half of the runs of `fleet-rate` with 1,500 shards, [1 to 7 calls failed](../room-for-a-burst.md#one-machine) as the warm-up began, with latencies of up to 1 s.
With 200 new clients on one core and 1,530 shards, the generator served a tenth of its 9,000 rows/s for over 5 s, and 23 cutoffs timed out. No node logged one, and 0.13.0 had none.

**Cause:** Above 1,024 shards a client started without routes. Its four lookup workers fetched the same routes, each on a new gRPC connection, and asked a further node every 100 ms.
In a busy process every lookup took that long, so the connections multiplied. A cutoff without a route also asked only one node.

**Fix:** The first eight lookups run one at a time and grow fourfold, and one that no call waits for asks another node only after 1 s. A cutoff always has three nodes to ask.

| Two runs of 4 s each, on a busy machine | Rows/s in the third second | Cutoff timeouts |
|---|---|---|
| Before | 380; 5,106 | 6; 22 |
| Another node after 1 s | 4,334; 3,687 | 18; 19 |
| That, and fourfold growth | 2,483; 4,756 | 21; 37 |
| That, and one worker | 9,032; 9,108 | 0; 2 |
| **That, and four workers after eight lookups** | 11,929; 9,113 | 2; 0 |
| 0.13.0, which fetches all routes in `Dial` | 9,127; 9,028 | 0; 0 |

The lookups still compete with the first calls, so a client now also starts with all routes up to 4,096 shards. Two timeouts of 0.13.0 in the first runs have another cause, which was not traced;
a node now logs what its cutoff waited for.

**Test:** `TestSlowLookupIsNotRepeatedByOtherCallsOrAtOtherNodes` and `TestCutoffWithoutARouteDoesNotWaitForPausedNodes` in `client`.

**Cost:** `Dial` fetches up to 400 KB instead of 100.
