# A data directory that has run on another machine

## Problem

The audit found it by reading. Node N stops on machine A, and a copy N' of its directory runs on machine B.
N' and two peers acknowledge a write. Later the original starts on A, whose witness still matches it. With the
two peers that lack the write, it was a quorum of intact replicas, and the write was lost.

## Options

| Option | Result |
|---|---|
| Peers remember in memory which log continued which | Built first. It fails once those peers restart, or if they were cut off. |
| Bind the directory to `/etc/machine-id`, with an explicit move step | Rejected. Cloned images share the ID, containers lack it, and a rescheduled pod would need an operator. |
| Let the witness expire | Rejected. It makes safety depend on a clock, and delays every reboot. |
| Require the quorum's last log terms to be equal | Rejected. Killing three nodes one after another changes the term, and must not need an operator. |
| Log a random incarnation with each marker | Rejected on paper. A delayed probe from the original's first life makes it the latest again. |
| **Log a `Rejoin`, and compare timestamps** | Chosen. |

No local check can work: A's disk and witness are the same whether or not N' ever ran. The peers must know.

## Argument

N' has no witness, so it acknowledges nothing until a majority without it has logged a `Rejoin` for it: with
its marker, or for all replicas after a recovery election, whose voters are not intact until they apply it. Each
disk stores the timestamp of the last rejoin that it applied while verified. A replica verifies itself only within
a quorum in which no member knows a later rejoin of another member.

Suppose that some members of such a quorum have successors, and take the first successor that was verified. The
majority that logged its rejoin includes another member of the quorum, which had no successor yet. That member
knows the rejoin, which is a contradiction.

Three details came from trying to break this:

- The check is mutual. With two moved directories, the second's old copy exposes the first, and must then not
  count the first's vouching for itself.
- The rejoin may have been committed under a later configuration. Replies carry the replicas as of their last
  entry, and the quorum must hold there too.
- A successor may have served only a split-off shard. Records are timestamps, not indexes, so that children
  inherit them, and a split that already existed gives its children no verification from the witness.

An intact replica's marker logs no rejoin. Otherwise its own uncommitted marker would outdate it when two nodes
are dead, which is the case that the witness exists for.

## Cost

Nine bytes per log record on a node that has rebooted. A probe that arrives after its sender was verified logs a
needless rejoin. If that sender dies before applying it, and two other nodes are dead, the shard waits as after a
power loss.

## The complete rule

A witness cannot know that a copy of its disk has run on another machine. So the entry that admits an Unproven replica, and the first
entry after a recovery election, record a **rejoin** in the shard's log. A replica does not count as Intact while a peer holds a rejoin
of it that its own disk did not complete, and every quorum includes such a peer. A rejoin names the incarnation that asked for it. An Admitted or
Current replica becomes Unproven when an append, a snapshot, a heartbeat, a vote request or a read's confirmation shows it a later one.
