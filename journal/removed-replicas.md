# A removed replica is never created again

## Problem

The first `fleet` run (120 nodes, 9,000 shards) failed the checker: a latest read returned rows that a
purge had removed two minutes earlier. The read came 4 seconds after 40 dead nodes were started again. At
the same time, 283 log lines said that a replica had lost acknowledged entries, on nodes that had never
restarted, for shards that had left those nodes.

A shard was on A, B, C, D and E. D and E died, and all five replicas moved elsewhere. A, B and C erased
theirs and kept no trace. D and E restarted with the old descriptor, were told that their peers had no
replica, and sent them snapshots. All five voters of the old configuration then existed, which is exactly
what a recovery election asks for. The second group served until the directory's feed removed it.

Recovery elections assume that at most two disks forget. Erasing a replica is forgetting too, and a move
does it to every disk.

No simulation had found it. There the feed reached a restarted node before its replicas had been
without a leader for 400 ms. On the overloaded machine the directory changed its leader twice in those
seconds. `TestStaleReplicasDoNotRecreateTheirShard` reproduces it by stopping the directory.

## Options

| Option | Result |
|---|---|
| Only leaders send snapshots | Reasoned not to be enough: a paused leader that resumes does the same. Elections that need a missing voter would also wait for ever. |
| Send only if a majority holds the replica at the same generation | One old disk beside two stale replicas forms such a majority. Requiring intact disks blocks recovery after a power loss. |
| Check the node's copy of the directory | It is saved late, and may be damaged or old. |
| **Keep the highest removed replica ID of each shard in the manifest** | Chosen. It is written in the commit that removes the checkpoint, and costs about 20 bytes for each shard that a node has ever held. |

A node refuses a snapshot for such an ID, and does not report the replica as missing. A disk that loses
the record is an old disk, and counts toward the two. The replica's log records are now removed after that
commit and not before, so a crash in between cannot leave a voter without its log either.

The record alone proved too weak, because catching up does not restore it: see [the bug](bugs/forgotten-replica-removal.md).

## The wrong guess

The warning first looked like a false alarm about learners. The checker's verdict appeared only
when the run was cancelled, because a scenario prints violations at its end.

## The complete rule

A replica that was moved away is never created again: the manifest records its ID,
and a descriptor in the node's copy of the directory proves it too, because a repaired or restored manifest lacks that record.
A process saves a current copy before it creates its first replica. The directory's own election cannot wait for that, so its voters go by the saved copy. So does the child
of a skipped split, which the parent's log would have created too, unless that parent was not intact and the node has recorded a loss.

## Elections after a missed move

A move swaps a learner for a voter through joint consensus.

A replica that has missed the commit of the swap's end elects by the
new voters alone once the outgoing voter is erased, or once a descriptor of the same history in the directory lacks it.
