# The leader coordinates a cutoff

## Problem

With frequent small range deletes, a call cost 72 µs instead of 50. A count of the peers' packets by cause showed why: 11,400 of 17,500 per second were cutoff polls, for 1,750 cutoffs.
The Go client asked a follower, which polls all four other voters. A node without clients is unpaced, so each cutoff had its own packets and wake-ups.

## Decision

The client asks the shard's leader. That node polls only its two prompt followers, at the tick in which it sends them its read confirmations, so the polls need no packet of their own.

The two hedges followed after 5 ms of silence, or after 40 ms. A paced leader often takes 5 ms, so they now follow after three times the client's mean duration of a cutoff, within the same two bounds.

| `fleet-rate --nodes 9 --shapes small-deletes`, two simultaneous clusters on a busy machine, 10 s | A follower | The leader |
|---|---|---|
| Rows/s per core, in three runs | 11,803; 13,802; 13,032 | 13,453; 15,372; 15,095 |
| Peer packets per node and second | 1,909 to 1,947 | 885 to 965 |
| Read p50, ms | 4.8; 5.8; 5.6 | 5.0; 6.5; 6.2 |

**It gains 11 to 16% on that shape,** and nothing on `messaging`, which has few range deletes.

## What it costs

- The cutoff is proposed at the leader's next tick, on average 2 ms after an unpaced follower would have. A write that is sent in that time is in progress during the purge, and may be removed.
  Followers of a spread cell had the same wait, and the limit of 250 ms is unchanged.
- A paused leader now delays a cutoff by the hedge too. A paused follower did so before, so the worst case is the same: `TestCutoffRequestReachesAHealthyNodeInTime`.

Any node may coordinate a cutoff, so no answer depends on this choice, and no message has changed.

## Not built

| Option | Why |
|---|---|
| A follower that first polls only a minimal quorum | It halves the packets instead of removing them. It would help plain gRPC clients, which ask any node |
| Fewer liveness heartbeats between nodes that lead nothing for each other | All heartbeats are 13% of the peers' packets at `fleet-rate`, so under 2% of the CPU time, and elections use them |
| A reverse page that reads only its last shard, if that fills it | Its timestamp must also hold for the next page, in another shard |
