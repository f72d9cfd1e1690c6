# Late copies of a value and the erasure report

## Problem

A retry was logged like any write and recognized only when it was applied. One that arrived after its value had been
purged and reported erased put the value back into five logs. The log's watermark allowed for that by subtracting
`min(10 minutes, --history)` from its lowest timestamp, but nothing refused a later retry before it was logged, and the
simulation exempted such values from its search.

Listing every way in which bytes reach a disk gave five paths, of which the audit had named one.

| Path | Fix |
|---|---|
| A retry of an applied write | The leader looks up the result table, and answers without logging |
| A retry of a write that is logged but not applied: on the same leader, on a new one, or behind a split | The retry waits for that apply. A new leader holds all writes until it has applied an entry of its term. |
| A retry on a deposed leader, which has never seen the write | It cannot be recognized. The log records the replica's applied timestamp as the entry's watermark, not the entry's own: whatever the replica has not applied commits later than that. A new shard first commits an empty entry, so that it has such a timestamp. |
| A delayed `Prepare`; participants keep no results | It carries the home shard's pending timestamp, which is its watermark and holds the GC threshold. A leader refuses one below the threshold, and the write aborts. |
| A delayed first chunk of a snapshot | The first chunk has no rows, so the receiver lowers its watermark while the sender still holds them |

## Options that lost

- **Refuse by the age of the request ID.** That timestamp comes from the client's clock, so it bounds nothing.
- **A wider margin on the log's watermark.** Any margin fails for a leader that is paused for longer.
- **The applied timestamp as watermark, without waiting for unapplied entries.** A follower can have applied more
  than its leader, including the purge, when the retry reaches it.
- **The GC threshold as watermark.** It is sound, but a GC hold would make every segment overdue, and the node would
  checkpoint without pause.

The cost is a map insert, a map delete and a table lookup per write on the leader, and one more round trip for the
writes that arrive during an election or a descriptor change.

## Restored disks

The cluster's watermark never falls, so receipts stayed `erased` while a restored disk held the rows. The node also
rewrote its files only by the deadline's schedule, which can be hours behind what has been reported. Now the reported
watermark is a floor of every node's target, and a receipt is `committed` again while a reporting node is below it.
In 15,000 seeds no node without a restored disk was ever below the reported watermark, so the state does not flap.

## Refusals under duplication

The simulation took refusals as unknown outcomes while its network duplicated messages, because a duplicate of a
refused forwarded write can still be applied. Removing duplicates in the RPC layer would need state that survives
restarts, for a case that the transport does not have: a message leaves its queue before it is written. A transport
test now checks that across broken connections, and half of the simulation's duplicating faults spare forwarded
writes, so that their refusals are checked.
