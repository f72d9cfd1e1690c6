# Timestamp keys, several preconditions and counters

## Problem

With 32 senders on one channel, a conditional counter numbered 219 messages/s. Keys from the senders' clocks reached 10,138/s, but a polling reader missed 134 of 30,530.

## Decisions

- **A stamped key is a span** from the pending timestamp to the key with the placeholder. That key is the highest that it can become, so it routes to the channel's last shard.
- **No command fixes the commit timestamp of a verified write.** The first design logged one, and prepared a part on each precondition's shard. Instead the home part blocks
  reads and reserves the residue like a participant's, so the leader can choose the timestamp in memory, and those shards store nothing. The price: reads of the write's keys
  wait from its first entry, and get no promise of a later commit. The first design was not built.
- **The keys are read at the commit timestamp and just below it.** A difference aborts, because a write that ties is neither before nor after.
- **A response has no totals.** A retry would need them in the deduplication results, which could outlast their erasure. A read at the commit timestamp returns them.
- **One pointer in `Mutation`** holds all three fields, because three optional ones would add 24 bytes to every plain put.
- **Clients check the cluster version**, because a node of the previous release would ignore the fields and store the placeholder.

## Measurements

`go test ./benchmarks -bench 'Channel$' -benchtime 1s -count 3`: five nodes in memory on 22 busy shared cores. Messages/s, lowest to highest run.

| Batch | 1 sender | 32 senders | Server CPU at 32, median |
|---|---|---|---|
| Plain put | 5,228 to 6,135 | 52,699 to 59,743 | 23 µs |
| Stamped put | 5,166 to 5,274 | 41,352 to 57,809 | 37 µs |
| With two preconditions and an add in its shard | 3,883 to 4,512 | 29,530 to 32,672 | 63 µs |
| With a precondition on another shard | 857 to 956 | 7,806 to 8,880 | 253 µs |
| With an add on another shard | 587 to 641 | 503 to 548 | 2,192 µs |

By medians, stamped puts reach 81% of the plain rate. They use the protobuf encoding; the compact one would save most of their extra CPU.
Adds of one counter across shards run one at a time.

## Checking

Each add of a simulated counter has another power of four as its delta, so a total shows which adds it includes, and whether one applied twice.
The first version of that check took an add for later than the range delete of its own batch. It precedes it, as a precondition does.
