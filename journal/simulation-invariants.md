# Simulation invariants and profiles

## Problem

The simulation judged the protocol by what clients saw. A broken rule shows that way only if more faults follow: a lost copy
needs two lost disks, and an unconfirmed read needs a deposed leader and a newer write. A model-labelled review found that 13 of 48
injected bugs survived, and that 6,000 seeds missed the [skipped split](skipped-splits.md) with its fix removed.

## Design

- **Polling instead of hooks.** The simulation reads each replica's state between callbacks of the loop. Event hooks would have to
  be placed again in a rewritten core, and a missing call would disable a check silently. Polling costs production nothing.
- **Reads are checked by causality.** Each simulated message carries the last send that its sender had received from its
  destination. That shows a round trip since the read arrived without knowing any message type, so the check also fits
  confirmation per node. Any message counts, heartbeats too, which can hide one violation but not a frequent one.
- **Copies are counted by log position**, not by searching files for values. A restart compares the model with the disk.
- **Timeouts are scaled in the environment**, by the rate of the monotonic clock, jumps of it, and timers extended by their duration.
  A setting for each of some 70 constants would have reached into every package, and would miss each new one.
- **Client eviction needs no shorter lifetime.** The clients' clocks are late by almost ten minutes.

## Wrong guesses

- "The log knows which entries are synced." An entry that erasure rewrites before its first sync ends looks unsynced. That raised
  false alarms in 17 of 300 seeds, then in 9 of 5,000 and 2 of 6,000, until each append was followed to its own batch.
- "A jump of the monotonic clock affects only timeouts." Nodes extrapolate their peers' wall time with it, so jumps of two hours
  moved timestamps. They are now limited to 25 s per seed.
- "With invariants, any dense distribution finds the old bugs." The first sixteen profiles did not find the skipped split or the repeated
  recovery term in the first thousand seeds. Each needed a profile that makes its precondition common.

## Seeds needed

Each bug was put back alone, and seeds ran from 1 until the first failure. These are single measurements, at the commits between
`dc4dde2` and `5454fe7`; the profiles changed in between. Where only one profile ran, the last column divides by its share of the seeds.
CI runs 32,000.

| Bug | Failure | First failing seed | Seeds of all profiles |
|---|---|---|---|
| The leader counts its own unsynced entry | `early commit` | 1 | 1 (before: over 3,999) |
| One follower confirms a read | `unconfirmed read` | 1 | 1 (before: 908) |
| A read joins the round in flight | `unconfirmed read` | 3 | 3 |
| A default cutoff is returned before the voters raise their floors | A returned timestamp is refused | 5 | 5 |
| An unverified replica confirms a read | `unconfirmed read` | 10 | 10 |
| A restart forgets the outgoing voters | `wrong voters` | 23 | 23 |
| A confirmation of an earlier term counts | `unconfirmed read` | 317 | 317 |
| A logged write is reported as refused | `unexpected_row` | 438 | 438 (before: 698) |
| An RPC buffer that the transport retains is reused | Modified message part | 524 | 524 |
| A removed replica discards a logged split after 10 s | `too few copies` | 95 of `lagging-splits` | About 1,900 |
| A snapshot skips a logged split | `too few copies` | 228 of `lagging-splits` | About 4,500 |
| A recovery candidate on an old disk counts votes for its earlier run | `two leaders` | 627 of `rollbacks` | About 7,800 |
| A held append gets a later term's commit index | `late commit index` | Not found | |
| An unverified replica keeps a dead leader | No progress | 3,776th of `final-damage`, from seed 10,000 | Over 31,000: an earlier run from seed 1 found none |

The held append needs a paused leader that receives, in one cycle and with no vote request between them, a lazy follower's rejection
and the first appends of two later terms. `TestHeldAppendKeepsTheCommitIndexOfItsTerm` scripts that, and fails with the bug.
`TestUnverifiedReplicaForgetsALeaderThatIsDown` fails with the last one, which needed [a later profile](replication-review.md).
The repeated recovery term is found by replaying messages,
which the real transport never does, but which has the same effect as a delayed second nomination.

## Found

- A corrupt replica that an old manifest brought back was never removed, and held its node's erasure watermark. Fixed.
- After most nodes stall for 10 s, a split vote delays the next campaign by 20 to 50 s, also once the stall is forgotten. Recorded as a known stall.
- A replica that kept applying after a failed apply, and writes that expired after a clock error, both known, showed within 2,500 seeds.

A seed took 75 ms of CPU before, 90 ms with the invariants and the first profiles, and 165 ms (10,000 seeds) with all profiles,
named purges, roles, holds and the new cutoff. The machine was heavily loaded.

## The profiles

| Profile | Distribution |
|---|---|
| `mixed`, `dense` | A few faults of many kinds; many faults of up to four kinds |
| `final-damage` | Two disks are emptied or rolled back at the last instant of dense faults |
| `lost-leaders`, `late-restores` | A shard depends on a restarted voter that has missed a move; a disk from before an erasure returns after it |
| `rollbacks`, `damage`, `rounds` | Old disks during elections; any disk damage; new damage after each recovery |
| `repeated-recovery` | The winner of a recovery election returns to its earlier disk |
| `elections`, `paused-leaders` | Frequent changes of leader under reads and writes, with delayed messages |
| `merges` | Alternating merges and splits, with faults after their steps. A quarter of the other seeds merge too. |
| `splits`, `lagging-splits` | Faults after each descriptor change; splits that only a bare majority logs |
| `forgotten-removals` | That fault alone, with time for the move and the repair |
| `io-errors` | Failing file operations, with small caches |
| `clocks` | Skew of up to ±450 ms, steps, and errors of up to a day on any number of nodes |
| `shards-ahead` | Timestamps lead all clocks by 10 s |
| `commit-order` | Skew of ±450 ms, and a put or purge at the instant at which a cross-shard write becomes known |
| `commits`, `expiry` | Wide cross-shard batches; shards evict the results of clients that still retry |
| `factors` | Shards have one to four voters, and as many damaged disks as their fault model permits |
| `large` | Entries and messages above 1 MiB |
| `minority` | Two nodes have one lasting fault or degradation each. Meanwhile each shard, including the directory, must serve a write within 10 s, and a purge and a scan must succeed |
| `long` | Faults of up to 60 s |

## The invariants

| Failure | Invariant |
|---|---|
| `early commit` | A committed index is synced on a majority |
| `early apply` | An applied entry is synced on its node |
| `lost vote` | A sound disk reopens with every vote that it has sent |
| `two committed entries` | A committed index has one term on all replicas |
| `late commit index` | An append carries no commit index of a later term |
| `two leaders`, `incomplete leader` | A term has one leader, whose log holds the commits of earlier terms |
| `wrong voters` | Raft's voter sets equal the descriptor's |
| `unconfirmed read` | Before a leader answers a latest get, a quorum of verified voters in no later term has answered a message sent after its arrival |
| `too few copies` | Every applied write is on three disks, through splits, snapshots and moves |
| `lost entries` | A sound disk reopens with every committed entry that it had synced |
