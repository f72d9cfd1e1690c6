# A Raft core of our own

## Problem

With 375 replicas per node, etcd/raft allocated about 140 times per write. [Its host](raft-host.md) also had to forge input:
heartbeats from node 0, heartbeat responses, and empty entries from the storage. It merged and dropped messages that the library
had already built. The term and role lagged behind the library's until the next `Ready`, which the host fetched in 19 places.

## Design

| Choice | Reason |
|---|---|
| The host pulls each follower's appends | A lazy or throttled follower is one that it has not asked for. No message is built, held or merged. |
| Entries go straight to the log's cache | There is no unstable copy and no apply queue. A queue of messages and markers releases votes and acknowledgements after each sync. |
| A configuration takes effect when it is applied, as in the library | Logs of release 0.1.0 mean the same. The log unwraps their membership changes, so entries have no type. |
| Only synced entries are applied, as before | A split's children must not be more durable than its entry. |
| A heartbeat names the term of the entry that it commits | A follower that has lost entries can neither commit others nor panic. |
| The window counts bytes from the log's index | It needs no list of messages in flight. |

The core has about 900 lines. Committing an entry on five replicas takes 0.74 µs in it, and allocates nothing.

## Tests

Random schedules check the safety properties with delayed syncs, crashes, snapshots and moves. The same schedules give each input
to an etcd/raft node too, and compare the state and the responses after every event. Two differences are intended:

- The library counts the grant of an earlier PreVote, whose term the candidate has entered since.
- It answers an old leader by acknowledging index 0. If that node leads again by then, it would take the answer for a match.

Of 81 mutated operators, the first scripts and schedules missed 19, mostly equivalent ones. Five scripts were added for the others.
One of those mattered: merging the acknowledgements of two terms.

## Each step's gain

The `fleet-rate` point on five nodes and five cores, in server µs per call, over three alternating runs. The machine had a load
average of 50 to 140 on 32 cores, so latencies were meaningless. † marks runs in which the generator fell a third or more behind.

| Step | Before | After |
|---|---|---|
| The core, and a decoder that reuses its memory | 196, 224, 198 | 160, 169, 171 |
| Lazy appends and followers' applies every 200 ms; no ticks on followers; fewer pointers per message | 135, 207†, 146 | 137, 145†, 132 |
| Prefetching a replica's state before its step | 126, 129, 134 | 116, 119, 123 |

Other work lowered the cost between the rows. The second step is within the noise; in profiles, applies fell from 12% to 9%. The
third lowered the share of replication and applies from 27-32% to 23-25%. What remains of them is mostly cache misses: a shard
has 28 writes per second, so nothing of it stays cached. System calls are a third of the profile.

With the new loop and read path, that point costs 109, 111 and 120 µs against 199, 272† and 219 for release 0.1.0: twice less, where
the goal was 2.7 times.

## Not built

- **One frame and one cumulative acknowledgement per peer.** Messages already share a send, and a prototype measured 0.96 times the CPU
  with a frame per shard.
- **Pooled payloads.** The transport allocates once per message, because entries alias it. That is 0.8% of the profile, and one
  cached entry would pin a whole shared buffer.

## Failures

- Faster snapshots exposed that a slow follower's log had no bound in its first second: it took 41 MB of catch-up before its lag
  was measured. It now also refuses by the bytes that it has not applied.
- Two replica queues were given the same membership bit, which failed most simulated scenarios at once.
