# A replica must not skip a split that it has logged

## Problem

Seed 1553 lost a shard with only two damaged disks. It appeared after an unrelated change to elections had shifted the seeds; over three million
earlier seeds had not found it. Five replicas held the rows, and at least three logged a split, but only two learned of its commit before an outage. The
other three then installed a snapshot of the parent, which is limited to its new span, and so discarded the split-off rows. They would have
received the child by another snapshot after 400 ms. Within that time, one of its two holders lost its disk and the other returned with an old copy.

Skipping a split had been treated as a matter of availability only. It also lowers the number of copies below three.

## Options

| Option | Why not |
|---|---|
| Send no such snapshot until the child has elected a leader | The child's election can need the very replica that waits for the snapshot |
| Keep the parent's log from the split on | A restart, or a leader that came from a snapshot itself, has no such log |
| Refuse the snapshot while the log holds any split | The entry may be a deposed leader's, and never commit |
| **The state records the index and term of its splits** | Chosen. A receiver with the same entry knows that it is committed, applies it, and then takes the snapshot. |

The majority that logged the split holds every earlier write, so the other replicas may still skip it.

A removal discards the rows in the same way, so its message carries the splits too. A replica that learns of its removal from a descriptor asks its
peers first. It gives up after 10 s, because all of them may have left the shard, and its rows must be erased in time.

The first version compared the entry's term once, and committed it later in the cycle. A review showed that a deposed leader's delayed append
could replace the entry in between, so that an uncommitted one was applied. The term is now compared again.

## The state of a child

The child of a split is Current or Intact if its parent is. It is Unproven if the node has recorded its loss or its removal, and at
most Intact if the split already existed when the witness made the parent Current. If a snapshot makes a parent skip a split,
the same applies to the first child that the node receives for those keys, by the parent's state before that snapshot. The log keeps that
state, so after a restart the child is Intact if the witness matches. The log also syncs
a child's intact flag before the manifest creates the child, so a process crash between the two does not make it Unproven.
