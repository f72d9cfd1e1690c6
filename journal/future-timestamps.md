# Bounding callers' timestamps

## Problem

A read timestamp or cutoff could exceed the shard's highest timestamp by `--max-clock-offset`, and then became the
highest. Twenty calls moved a shard nine seconds ahead; at ten minutes it refused every request ID as expired.

The same rule was also too strict. After a majority of clocks had been wrong, one shard could be far ahead of the
others. A purge of both took its cutoff from the first, and its home shard refused that as being in the future.

## Options

| Option | Result |
|---|---|
| Limit by the clock and the shard's own highest timestamp, without the sum | Stops the ratchet. Any fixed limit has an edge: what one node accepts and returns, a node with a slower clock refuses. |
| Make the refusal retryable just above the limit | Covers clocks within the offset, and no others |
| Spread the highest timestamp with the directory's reports | A second late, and absent while the directory is down |
| **Poll all nodes when a timestamp is above the limit** | Exact, and free for ordinary requests |

A timestamp is allowed up to the clock plus the offset, or up to the highest that any node has logged. Accepting the
second kind raises no maximum, so there is no ratchet. Polls are shared by waiting requests and 100 ms apart.

The simulation now fails a run that refuses a timestamp that it has returned. That found two wrong guesses, in 5 of
12,000 seeds: a node that answers may be unverified and have lost the entry, and a node that has just started may
know no other nodes. Both now make the poll inconclusive, and the error `UNAVAILABLE`.

The simulation had used the ratchet to put one shard ahead of all clocks. It now tells the shard's nodes that the
timestamp was issued, and reads at it. Proposing a `Resolve` instead [hid a bug](audit.md#changed-fault-tests).

## Two more refusals, in 3.3 million seeds

Logging each vote and each poll reply showed two unrelated causes.

**Seed 5,196,823: the cutoff came from an entry that was lost.** Four voters reported an uncommitted entry 1.3 s ahead of the
clocks. All five restarted before it was durable, and the announcement is kept only in memory.

| Option | Verdict |
|---|---|
| Return only committed timestamps | Every cutoff would need a leader. |
| Make the announcement durable on a majority | Exact, but each purge would wait for a second sync, and a cutoff would fail on full or stalled disks. |
| Accept any cutoff that the client marks as a default | The ratchet returns, for whoever sets the mark. |
| **Wait for the commit only if the cutoff is ahead of the clocks** | Chosen. The cutoff is fixed and announced first, so the wait does not move it. It ends early if the clocks catch up. |

"Ahead" is measured from the peers' median, with half the offset as a margin, and the limit of a slow clock now starts from that
median too. Otherwise a node at one end of the permitted skew would return what a node at the other end refuses. One case remains:
most clocks step back just after an outage has lost the entry. The cutoff then is in the future by every record that exists.

**Seed 12,003,361: the poll counted nodes, not quorums.** Node 5 had been cut off while node 6 joined and became a voter. Nodes 1, 2
and 6 committed the timestamp. Node 5 polled nodes 1 to 5, saw two failures, and concluded that no majority could be missing. A
destroyed node, or one that had lost its manifest, would have broken the count in the same way. Each reply now lists the generations
of the node's verified replicas, and a refusal is final only with a quorum of every cached descriptor, which is the rule of
`GetTimestamp`. A stale cache can then only cause `UNAVAILABLE`. Three dead nodes of a large cluster no longer do, unless they share a shard.

**Found by reading:** a leader logs an empty entry only for a timestamp above the highest that its log has ever held. If that entry
had been overwritten, a read at its timestamp on an idle shard timed out until the next write.

## A new node's clock

Seed 60,106,062 of `3fc22b2` ended with a shard that refused every request ID as expired. One clock, of a node that had just joined, was
15 minutes ahead. A node with fewer than two peers trusts its own clock, so that a cluster of one works, and a node without replicas has no
peers. It got a replica and the leadership within 100 ms, and stamped an entry before its next comparison of clocks. A node without
replicas now has no reference, so it waits for two peers' clocks as after a start.
