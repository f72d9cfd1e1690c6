# A zone's return at peak load

## Question for separate machines

Why did a zone's return cost [526 to 940 ms](failures-at-peak-load.md) of write p99 on 21 machines, against 222 in 0.13.0? The suspects were the admission queue, the catch-up of large shards,
and leaderships that return too early. Each node's metrics were sampled four times a second to separate them.

## Cause

The cause was the catch-up by log. These are the 14 surviving nodes:

| | During the outage | In the first second after it |
|---|---|---|
| Bytes to peers, MB/s | 3 | 20 to 70 |
| The loop, % busy | 50 to 75 | 80 to 100 |
| Mean commit, ms | 12 to 24 | 35 to 72 |
| Mean wait for admission, ms | Under 2 | Up to 81, on the busiest nodes |

No snapshot was sent, nobody campaigned, and the first leaderships returned after the worst second. The admission queue only followed the slower commits.

[The existing limit](catch-up-bursts.md) charges the loop's time in the reads. Those had since moved to workers, so it saw 0.8 s of the 3.6 s that seven leaders spent on reading and sending, and nothing of the kernel's and the network's part.

## Options

| Option | Result |
|---|---|
| Charge the workers' time too | Not built. It still omits the links and the followers. |
| A fixed rate in bytes | Not built. It would be too low for an idle cluster, and too high for a small machine. |
| **The rate follows the commits' latency** | Chosen. One signal covers every shared resource. |

`flow.CatchUpPacer` compares the mean commit latency of each 100 ms with the usual one, and multiplies the rate by 1.2 or 0.6. It starts at its minimum, three times the node's proposals, so a catch-up always ends.
A node without writes has no limit, and neither has a shard whose quorum needs the follower. The old limit remains for the loop's own reads.

## Results

21 four-core servers carried 175,000 rows/s, and a zone paused for 18 s. All rows but the last used the same machines, one after another. Cells are the median generator's write p99 in ms, for each outage.

| Build | The outage's median second; its worst after the first two | The return's worst second | Its longest write | Catch-up |
|---|---|---|---|---|
| Before | 113; 157, and 104; 226 | **282, 290** | 725, 696 | 1 to 2.5 s |
| Before, after a stall | 189; 299, and 152; 217 | **276, 310** | 578, 746 | |
| 0.13.0 with 8 shards per node | 137; 210 | **269** | 676 | |
| At least 4 times the proposals, up to 1.2 times the latency | 89; 140, and 76; 99 | 154, 137 | 518, 291 | 3 to 6 s |
| **3 times, and 1.1 times** | 74; 97, and 92; 165 | **88, 104** | 225, 210 | 3 to 5 s |
| The final build, on calmer machines: four outages in two runs | 42-45; 47-55 | 60, 74, 81, 66 | 139-371 | |

On the calmer machines the return is thus below the 100 ms that was asked for, but 1.1 to 1.7 times the outage's worst second. The minimum rate still costs something.

The first machines never showed 526 ms or more, and 0.13.0 was no better on them. So its earlier 222 was probably chance, and the cause is older than this release.

On 120 machines at 1,000,000 rows/s, the return's worst second had 161 ms after a pause and 201 after a partition. During the pause, most seconds had 85 to 170 ms.
The longest write after it was 2.5 s, when one surviving machine lost its peers for 2 s. Reads that name a returned replica waited up to 2 s for its catch-up, and some then failed.

## A zone's loss

In the same runs, the first second had a p99 of 608, 473, 623, 600, 490, 398, 537 and 314 ms, against 688 in 0.13.0. The target is 600. The longest write was 573 to 1,196 ms, and above the target of 1 s in two of eight; 0.13.0 had 1,556.
On the calmer machines, the two runs' first outages had 410 and 435 ms, and longest writes of 582 and 782.
The nodes detected the loss after about 350 ms, and nearly all elections ended within the next sample. The longest writes crossed shards, and waited 0.5 to 1.0 s for a participant.
In one of four traced outages, one shard campaigned again after 0.75 to 1 s; the logs do not say why. Three voters also include the slowest machine, whose loop was about 90% busy for a second.

## Interactions

The pacer only delays appends of committed entries, so no answer depends on it.

| With | Test, or why there is none |
|---|---|
| A second failure | `TestCatchUpThatAQuorumNeedsIsNotPaced`, `TestCatchUpIsNotPacedWhileTheOtherFollowersCannotLog`, `TestNewLeaderDoesNotPaceTheCatchUpThatItsQuorumNeeds` |
| Moves, old disks | A learner or a returned voter gets at least three times the proposals: `TestCatchUpOutpacesTheProposalsWhateverTheLatency`. Snapshots have their own limit. |
| Erasure, full disks | The leader truncates its log as before, and then sends a snapshot. |
| Splits, merges, cross-shard writes, purges, holds, seals, loads, feeds, backups, recovery, roles | They wait only for a quorum. A revocation of session reads waits for the catch-up. |
| Mixed releases | No message has changed. |
