# Ages in elapsed time

## Problem

Retention policies and a repository's `--keep` subtracted an age from the wall time. Three faults of most clocks then removed young data:
[a step forwards](bugs/clock-step-deletes-backups.md), [a step and a restart](bugs/clock-step-removes-young-rows.md), and
[the return from a step backwards](bugs/clock-return-removes-young-rows.md).

## Design

Ages are **elapsed time**, which only monotonic clocks advance. An **offset** is the lowest timestamp that a node can issue, less the elapsed time, and is
constant while the clocks are right. A row or file from the last `keep` has a timestamp of at least its elapsed time plus the offset of that moment. So

    cutoff = elapsed time − keep + the lowest offset of the last keep

covers nothing younger, whichever of the offsets was right. A step stops counting once it is `keep` old.

**Invariant: an observation ages only by what a monotonic clock has measured since it was made.** A node keeps its own observations in its own monotonic time.
Each value of the setting `clock_history` is an immutable snapshot. Its age is the time since the node saw it, or what the uptime of a machine that it names proves.
The directory's leader writes the last snapshot of another process, so aged, together with the later observations.

| Question | Choice | Rejected |
|---|---|---|
| Who observes | Every node, four times a second. It reports to the directory's leader each second. | Only that leader: shards take writes while the directory has none. |
| What it observes | The higher of its reference and its hybrid clock, which stands still after a step backwards | The reference alone, as in 0.10.0: [a step of 3 s counted with its whole size](bugs/local-clock-step-delays-all-retention.md). |
| Merging | Snapshots replace each other. | The higher elapsed time of two copies, as in 0.10.0. That [aged observations by an outage that preceded them](bugs/late-survivor-removes-young-rows.md). |
| Storage | The setting, after a step and every 10 s | Only each shard's log: idle shards would need entries, and backups a second mechanism. |
| All processes restart | A snapshot names up to 16 machines that reported in the 2 s before it. | Trusting the wall clock across the gap. [Only the directory's leaders](bugs/leader-reboot-delays-retention.md). Keeping silent machines. |
| All machines reboot | The outage [does not count](bugs/outage-delays-retention.md). | Pausing all policies until an operator confirms the time: every power loss would stop retention. |
| One machine is suspended | See below. | |
| Size | 32 offsets. Two that merge keep the lower value and the later end, which only delays. | |

## Writes without the directory

From cluster version 6, a leader logs its offset before a write, unless the directory has it: a report was accepted in the last 2 s, and the offset is at most 750 ms
below the setting's highest. A lower offset does not count even if it is stored, because the directory ends it once its node falls silent.
The entry covers the writes of 2 s. It commits before them, so it is as durable as their rows.

| The offset's clock | Logged by a node that | Imported by |
|---|---|---|
| The elapsed time | Has reported since its start | Every replica, exactly |
| The machine's uptime | Has not | A leader on the same boot, exactly. Any other leader dates it by an uptime reading. |

An **uptime reading** states that a boot had reached an uptime by some time. Each replica makes one when it first sees an offset, and reports it. The setting keeps the newest 64, one for each boot.
A reading ages like an observation, and dates no later uptime. A leader waits for the setting before it imports another boot's offset. Beyond 32 clocks in a shard, the first offsets lose theirs, and count as just made.

An import adds the offset to the node's own observations, which reach the setting as usual. The leader then removes it from the shard. It begins no search before the import.

| Rejected | Reason |
|---|---|
| A copy on the node's disk | Another node may lead before that one returns. |
| Timestamps that keep their rate until the step is stored | A fast monotonic clock would stamp ahead, and a node that starts without the directory has no rate to keep. |
| Refusing the writes | Every outage of the directory would stop all shards. |
| Logging only the first unreported timestamp | With right clocks, an outage of the directory and a change of leader would delay all retention by that outage. |
| Counting another boot's offset as just made at each election | [Right clocks then delayed all retention](bugs/stored-offset-delays-retention.md). |
| Imports by leaders only, the first attempt | A follower that is cut off from the directory could lead after the removal, and removed a young row. |
| Comparing with the setting's lowest current offset | A reported step then logged nothing, with the same effect, on one seed of eleven. |

## The model

`TestNoCutoffCoversAYoungRow` in `internal/purge/clockhistory` runs four nodes through restarts, reboots, suspensions, partitions, changes of leader, and steps of
all clocks or of one reference. It compares each node's cutoffs with the true ages of rows. Its messages have no latency. Of its 200 seeds, 3 fail if a snapshot
names silent machines, 22 if the elapsed time of one snapshot is applied to the next, and 7 if the last offsets do not last until the next snapshot.

A suspended machine's monotonic clock misses time, so its offsets look like a step backwards, and would delay all retention. This is the one exception to the invariant:

| Rule when the leader's elapsed time jumps ahead of the node's | Seeds of 2,000 that removed a young row |
|---|---|
| None: each suspension delays all rows by its length | 0 |
| Discard the offsets that ended within 2 s of the last contact, and sample nothing for 2 s | 38 |
| Discard only those of them that the setting has | 25 |
| **Chosen:** discard those only if the node's reference jumps equally far within 2 s | 0 |

## Limits

- The history starts when a cluster is created, restored or reaches cluster version 4, and trusts the clocks of that moment for older timestamps.
  Below version 4, each process knows only the steps that it has seen.
- A step backwards delays removals for one `keep`: by its duration or its size, whichever is less, and by its size if a node starts during it.
- A row can expire early if a monotonic clock runs fast while the wall clocks step, or if its low timestamp has reached neither the directory nor [its shard's log](bugs/unreported-clock-step-removes-young-rows.md).
  That can happen just after a suspension of most of its voters, until their references have caught up.
