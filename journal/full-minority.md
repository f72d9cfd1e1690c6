# Serving while a minority of the disks is full

## Problem

A leader refused puts if any live replica was below its reserve. With one full disk of seven, 68% of all puts failed for as long as it stayed full. Killing that node failed none.

## Decision

Puts need only a live quorum with space. A full leader hands over with its next write, and placement moves the replicas of a node that stays full.

The full follower needed a rule of its own:

| Rule | Verdict |
|---|---|
| Keep logging | It uses up the space for its flushes and compactions, after which no purge can free it. |
| Refuse rows at the reserve | Equal disks fill at slightly different times. The first two would fall behind just before the purge that frees them all. |
| Refuse rows that are already committed | One more failure would stop the shard, although the follower has space for the gap. |
| Refuse rows at half of the reserve, while the leader says that it has a quorum without such followers | Built |

The other three were only reasoned about.

## Cost

A follower that has fallen behind applies no later purge. Its erasure waits until it has space, takes a snapshot or loses the replica, as that of a stopped node does. Before, it kept up because nothing was written.

It is no healthy voter either. The first version still counted it, so `status` promised two more failures for a shard that one would stop.
Snapshots ignore the rule: they carry no size, and only a smaller one can free the disk. One that [does not fit](bugs/snapshot-needs-disk-space.md) is written until it fails.

The [allocator](disk-allocator.md) later replaced half of the reserve by the sum of its reservations.
