# What the simulation found

## Problem

The protocol models had left out real Raft, restarts, snapshots, membership changes and liveness. The
simulation runs the production node under all of them together.

## Cost of a seed

The first version ran 2 to 6 virtual seconds of load, at 180 ms of CPU per seed. The profile was flat: most
events were retries during outages. Shorter, denser runs (0.5 to 2 s, one in eight four times as long), at
most ten calls in flight, and faults placed just after elections and acknowledgements brought it to about
60 ms, for about 25 writes and 15 reads.

## Bugs

One bug could have lost data. Seed 1,069,832 delivered the vote request of a finished recovery election to a
voter that had since returned from an old disk. It granted the request, took the winner's heartbeat as its
admission, and skipped the rejoin; Raft panicked on a commit index beyond its log. The protocol model had
not found it. A vote now carries the voter's nonce, and only the winner's confirmation of that nonce admits it.

No seed found a wrong read. Most failures were a shard that never served again, which is why the progress
check matters as much as the checker.

| Frequency | Cause | Fix |
|---|---|---|
| 2.5% of seeds | An election needed a voter that had skipped a split by snapshot, or did not know of a committed membership change. Only a leader sends either. | Replicas without a leader exchange applied state. |
| Among those | A restarted voter probed only the peers in its old descriptor, and the leader was not among them. | It also probes any leader that it hears. |
| 1 in 1,000 | A leader removed itself. Its followers ignored its resignation, as a message from a non-member. | They forget a leader that leaves. |
| 1 in 1,000 | A node started with a clock hours ahead and led before comparing clocks. One entry ended the history, and every request was then refused as expired. | Nothing is stamped before the first comparison. A message to itself had also raised its own clock, which took a second fix. |
| 1 in 2,000 | A purge was reported erased while a retry of the covered put was in a later log segment. | See [the shared log](shared-log.md). |
| 1 in 3,000 | The log was truncated while a snapshot streamed, so another followed, for ever. | The log is kept for it, up to four times its limit. |
| 1 in 20,000 | The outgoing voter was erased, the others forgot that commit in a power loss, and two disks were lost. The old half had no majority. | An erased outgoing voter ends the joint configuration. |
| 1 in 20,000 | A follower of an idle shard found corruption, and no message ever told the leader. | It asks for a snapshot. |
| 1 in 20,000 | A leader restarted before its followers' failure detectors had heard from it, so they saw no restart. | A probe from the leader, without its leader flag, ends its leadership. |
| 1 in 70,000 | A founder without a directory replica lost its cache of the records, and knew no address. | It keeps the founders' addresses. |
| 1 in 400 | A new node spent each call's whole timeout on two dead directory replicas, and never reported. | The rotation continues across calls. |
| 1 in 700 | The first directory leader had lost the founding records. | Another founder takes over. |

With syncs of 1 to 4 s, found on real processes and then scripted, elections restarted before they could end.
Scaling the timeouts was not enough. A disk counted as stalled only during a sync, so five slow nodes passed
the leadership around; and when all were ineligible, each waited four long backoffs for the others.

The shared machine gave the run only 2 to 5 cores; 25 idle eight-core machines later ran 200,000 seeds in 68 s. The
80,000 seeds before the last fix had five failures, from three causes above; the 100,000 after it had none. The
data-loss bug took 70,000 seeds, so a longer run may well find more.

## Wrong guesses

- **The first fix caused a split brain.** Letting any replica send a snapshot to a missing voter also revived
  replicas that had been moved away. No seed moves all five replicas while the directory is down; a 120-node
  run did. See [removed replicas](removed-replicas.md).
- **The first "wrong answer" was the network's.** A duplicated request applied after its original had been
  refused. The TCP transport never sends a message twice, so such refusals now count as unknown while the
  simulated network duplicates.
- **The second was the checker's.** A precondition names no value, but had fixed the winner among two puts with
  one timestamp. A clock with 50 ms resolution makes such ties common.
- **Follow-up calls started at the instant of the acknowledgement,** so the checker took them as concurrent.
  Only an [injected bug](injected-bugs.md) that survived showed it.
- **The damage limit counted machines,** so one machine could lose three disks of one shard. It counts node IDs.
