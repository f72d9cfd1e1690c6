# A replica that knows that it lost data

## Problem

The recovery election with all five votes is safe if one of the three holders of each write still has it. With three
corrupt disks none may, and the election went ahead silently, although each of the three had logged its own corruption.
`TestThreeDamagedDisksWaitForOperator` reproduces that for six kinds of damage.

## Options

| Where to remember the loss | Verdict |
|---|---|
| In memory | The repair removes the evidence, so a second restart forgets it. |
| A flag in each replica's hard state | It becomes durable after the log is cut, so a crash in between loses it. It cannot cover a shard whose records are gone. |
| A file that lists the damaged shards | A node without a manifest does not know its shards, and a damaged parent may have split. |
| **A file that lists the unaffected shards**, written before any repair | Chosen. Whatever is missing from it counts as lost, so additions can be saved late. |

The election needs a quorum of voters that know of no loss. That is checked on the probe replies, and again on the votes,
because a voter can find corruption between the two. One or two damaged disks still need no operator.

`--recovery-timeout` obeys the same rule. Before, three reachable voters were enough for it even if one had a corrupt log,
which could lose a write within the fault model.

## Shards that arrive after the loss

Saving additions late had a cost. A power loss just after a split or a move left the new shard off the list, and if three of its voters
had ever lost anything, it waited for an operator.

| Option | Verdict |
|---|---|
| Save at once | Narrows the window, but does not close it. |
| List the lost spans instead | The loss of a manifest, or an old copy, affects spans that the node cannot name. They would stay lost until a replica moves in. |
| Count a snapshot in which the node is a learner as new | A lagging peer can send such a snapshot to a voter that has forgotten the shard. |
| **Record each listed shard's span, and keep a learner unverified until it is listed durably** | Chosen. A child lies in its parent's recorded span, so a split waits for no write. A move waits for one, and only on a node that has lost data. |

Each new loss narrows the recorded spans to those of the current replicas, so a parent's old span cannot hide the loss of its child. A replica
that is not intact gets no span until it is verified: my first version let an old copy's unsplit parent vouch for a child that it had forgotten.

## What is not a known loss

A witness of another lineage, or a later rejoin that a peer remembers, also occur after a harmless move or crash. Counting
them would make an ordinary power failure need an operator. So three cold copies that are restored together go unnoticed.
[A later fix](bugs/old-backup-undetected.md) counts a witness of another lineage if its sequence is beyond the log.

## A corrupt manifest

The node removes its tables and is rebuilt by snapshots, like an old copy that never had the shards. I considered keeping
the tables until the rebuild ends. That doubles the disk use, holds back erasure, and no tool can use tables without
their manifest. Two cases keep the files and refuse to start: a node without peers, and a frame that has a valid checksum
but does not decode, which is a bug that all nodes could share.

## A snapshot on a full disk

The table was finished after the replica had stopped, and any failure then dropped the replica's log, which turned a full
disk into a lost one. The table is now durable before the replica stops. If the manifest then has no room, the replica
reopens its own checkpoint, as after a restart.

## Crash points on real processes

`checkpoint` counted file operations from a restart, which samples whichever task happens to run. It now names a point by
its call stack within a task, and crashes at the first one that it has not seen, until the task ends without a new one. A
new file operation is covered without a change to the scenario. The steps of a purge are recognized by reading the log
after each sync, which needed no hook in the node.
