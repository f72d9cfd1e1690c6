# Ages in elapsed time

## Problem

Retention policies and a repository's `--keep` subtracted an age from the wall time. Three faults of most clocks then removed young data:
[a step forwards](bugs/clock-step-deletes-backups.md), [a step and a restart](bugs/clock-step-removes-young-rows.md), and
[the return from a step backwards](bugs/clock-return-removes-young-rows.md).

## Design

The cluster has an **elapsed time**, which only monotonic clocks advance. An **offset** is the median wall time less the elapsed time, and is
constant while the clocks are right. A row or file from the last `keep` has a timestamp of at least its elapsed time plus the offset of that moment. So

    cutoff = elapsed time − keep + the lowest offset of the last keep

covers nothing younger, whichever of the offsets was right. A step stops counting once it is `keep` old.

| Question | Choice | Rejected |
|---|---|---|
| Who observes | Every node, four times a second. It exchanges its copy with the directory's leader each second. | Only that leader: shards take writes while the directory has none. |
| Merging copies | The higher elapsed time, and the union of the offsets. | Counting in each leader, as receipts do: each change of leader loses time, and a policy's lag is 10 s. |
| Storage | The setting `clock_history`, after a step and every 10 s | Each shard's log: idle shards would need entries, and backups a second mechanism. |
| All processes restart | The setting relates the elapsed time to the uptimes of the last 16 machines that reported. | Trusting the wall clock across the gap, which was the bug. [Only those of the directory's leaders](bugs/leader-reboot-delays-retention.md). |
| All machines reboot | The outage [does not count](bugs/outage-delays-retention.md). | Pausing all policies until an operator confirms the time: every power loss would stop retention. |
| Size | 32 offsets. Two that merge keep the lower value and the later end, which only delays. | |

The rejected options were reasoned about, not built.

## Limits

- The history starts when a cluster is created, restored or reaches cluster version 4, and trusts the clocks of that moment for older timestamps.
  Below version 4, each process knows only the steps that it has seen.
- A step backwards delays removals by its size for one `keep`, even if it was brief.
- Nothing expires early unless a monotonic clock runs fast while the wall clocks step, or [a node starts late after an outage](bugs/late-survivor-removes-young-rows.md).
