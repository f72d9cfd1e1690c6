# The memory of the simulation's seeds

## Problem

One process ran 400 backup seeds and then 29,600 ordinary ones, on 32 cores with `GOGC=400`. The kernel killed it at 69 GB.

| Attempt | Result |
|---|---|
| A finished backup test releases its cluster, which its cleanup closure had kept | The live heap after 60 seeds fell from 656 to 133 MB |
| `GOMEMLIMIT=16GiB` | Worse. The process grew to 25 GB, and had run only 8,500 ordinary seeds after five CPU hours |
| Ordinary seeds alone, with that limit | 17 GB after 24,600 seeds |
| Ordinary seeds alone, 10,000 on ten cores | 1 to 5 GB |
| **Sixteen ranges, each in a process with eight threads** | Chosen. The seeds are the same |

**The cause is not found.** A heap profile after 800 seeds has 11 MB, and one during the 2,250th has 500 MB. No slow seed needed over 80 MB alone.
One untested guess: pooled objects keep pointers into finished clusters, which form chains among 32 concurrent seeds.
