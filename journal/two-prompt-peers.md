# Two prompt peers for each node

## Problem

Each leader chose [its two prompt followers](prompt-followers.md) from the ring of its own shard's node IDs. A node of a large cluster
has about 16 peers, so about eight were prompt for some shard, and it made 6.7 socket writes to peers in each cycle. Five nodes hide this.

## Decision

A node counts, for each peer, the leaderships in which that peer votes, and every leader prefers the healthy voters with the highest counts.
Ties follow the ring of node IDs, so five nodes behave as before. Appends, commit notices, read confirmations and the cutoff polls of a
shard's own leader use that choice. A poll asks the other voters after 10 ms.

Placement could have published the pairs instead. Counting needs no message and no agreement, and it kept working unchanged when the
planned ring became cells of three nodes. A shard that lacks a preferred peer takes its next most shared voter.

A slow neighbor used to make all four followers of its shards prompt, which would now mean every peer of the node. The next preferred
follower stands in instead. A late commit still turns to all followers.

| `fleet-rate`, one run each | Before | With the choice and cells |
|---|---|---|
| Socket writes to peers per node and second; 8 nodes before, 9 after | 2,320 | 1,314 |
| Their system calls, sending and receiving, on 20 nodes: ms per node and second | 61 of 419 | 40 of 342 |

That is 5% of the earlier CPU time, where the model had promised 20%. The choice without the cells gained 1%, within the noise.
Twenty nodes still make 1,860 writes: 1,000 to the prompt peers, and the rest for heartbeats, lazy messages, cross-shard writes and leaders outside their cell.

## Failed

- **A substitute with a full disk.** A prompt follower syncs once per entry, and each sync pads the log. Two full followers in turn spent their
  reserves, and a failover then had no quorum. A follower that reports a shortage now counts as slow.
- **Lazy messages only in the heartbeats' packets,** every 100 ms instead of 40. Twelve nodes went from 1,535 to 1,423 writes and gained 0.8%, in one run.
  A failover with slow disks took 807 ms of virtual time, above its limit of 700.
