# A post in one shard

## Problem

A chat back end written from the manual kept members and counters under `("settings", tenant, …)`, because the tenant's retention policy
would have removed them. Every post then crossed shards: 834 to 962 µs of server CPU instead of 139 to 170, and 88 posts/s in one channel instead of 6,928.
The published figures assume that 1% of the writes cross shards.

## Decisions

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| State that outlives messages | Beside them in the channel, with a policy on each channel's `"data"` | A policy with a key pattern, or a time to live per row: both meet receipts, undo and backups. |
| A lost call that sets the policy | A post requires a member, a join the row `"created"`, and that follows the policy's acknowledgement. | A server check that a key has a policy, which every put would pay for |
| Setting 480,000 policies | The client makes 512 ordinary changes at a time, on shared connections, each caller in its own part of the list. | Many policies in one `SealChange`: it would meet fences, recovery, backups and mixed releases. |
| Existing tenants | They keep their message keys and their policy. Only the state moves, under a policy `forever` per channel. | Copying every message, which also invalidates the keys in author entries and receipts |
| Erasing a person | The script still reads the whole tenant. | Reading only the person's channels: after an undo has returned rows, the channel entries are gone. |
| A hold on one person | Copies outside every policy, started by a change of the member rows | A hold that filters by author, which would change compaction and every receipt |

## Setting the policies

| | 480,000 policies |
|---|---|
| One Go call at a time, each with new connections | About 300 a second, or half an hour |
| 512 callers on shared connections, on a busy machine | 65 s. A third of a node's CPU time decoded and encoded a 16 KiB block for each change. |
| Also splicing the changed policy into the block's bytes, on a busy machine | 45 s |
| The same on a separate machine of 32 cores | 40, 43 and 59 s. In the last, its host took much of the time. |

Each change still costs about a millisecond of CPU over five replicas, and logs one line. A run of 96,000 finished with one node paused and another killed.

## Holding them

`benchmarks/channel-policies`: five nodes, ten shards, 100,000 rows/s, three alternating runs on the separate machine. CPU µs per row:

| | No policy | 480,000 |
|---|---|---|
| `messaging`, 22 s | 31.0, 23.2, 21.3 | 23.9, 19.4, 21.8 |
| `--full-posts`, 6 s | 41.8, 25.0, 25.1 | 32.1, 28.9, 30.3 |

Those runs vary by more than the 3% in question, and the posts seemed to cost 16 to 21% more. Two clusters that ran at the same time did not confirm that:

| Extra CPU with the policies, in runs of 15 s | |
|---|---|
| `messaging`, 30,000 rows/s | +2.1%, +2.3%, +1.6% |
| `--full-posts`, 30,000 rows/s | -6.9%, +2.8% |
| `--full-posts`, 100,000 rows/s | +2.3%, -1.2%, -1.8% |

The difference in the 6 s runs is unexplained.

No row was due in those runs. With 48,000 policies of 10 s and one row in each, a round of expiry cost 240 to 460 µs per policy, with the put, the receipt and the erasure.
After each of three rounds there were 48,000 receipts, because an erased one replaces its predecessor. A policy of 30 days purges once in 11.4 hours,
so 480,000 busy channels would add 12 purges a second, or 0.005 cores, and keep about 1.5 million receipts. Those last figures are computed.

## Interactions

The server has no new mechanism: a bulk change is many ordinary ones.

| With | Test |
|---|---|
| Purge limits, bad input | `TestRetentionIsSetForEachTupleOfAFile` |
| A lost policy | `TestTutorialChannelTakesNoPostWithoutItsPolicy` |
| Erasure and undo, in both layouts | `TestProcedureErases…`, `TestProcedureListsTheKeysOfEitherLayout` |
| Seals, loads, nested policies | `TestProcedureMigratesATenantsState` |
| Holds | `TestProcedureHoldsOnePersonWhileAnotherIsErased` |

## Open

- At 100,000 rows/s, full posts had a write p99 of 37 to 40 ms without any policy, where `messaging` had 17 to 19 ms. The cause was not examined.
- The workload's checker skips the counters and the preconditions of full posts.
- Only the Go client and the command line have the bulk call. The limits of a purge apply to each span, not to their sum.
- Offboarding leaves the tenant's policies, and there is no bulk removal.
- The erasure script needs a channel entry to stop a member's posts. The migration writes one for each member.
