# One election schedule

## Problem

Elections had a special case for each symptom: a stagger, failover turns, a saved PreVote in the replica and another in the
store, yielding on the first attempt, a repeated request, a reset when a peer returned, and a held transfer. The backoff was
fixed when it was drawn, from the longest recent stall. After most nodes had stalled, one split vote cost 20 to 50 s.

## Design

Most of those cases made up for a campaign that is sent once and then waits long. A PreVote changes no state, so it can be
repeated often; only a new term must be rare. [Package election](../internal/replica/election/schedule.go) separates the two:

- Timers are 5 to 800 ms apart. At each, a candidate repeats its unanswered requests.
- Each phase of a term gets one timeout, computed at each timer from the current latencies.
- The leader ranks its followers, and sends each its rank with every message.

Three special cases stay from [the earlier measurements](failover-time.md): the worse of two crossing candidates yields, a voter
that may not lead comes last, and a leader that cannot receive is ignored. No test of failover needed them, so each got one that does.
The last saves 76 ms with syncs of 60 ms. Elections without a PreVote, for a cutoff or a recovery, still allow for past stalls.

## Results

Mean / longest time to the next acknowledged write, in virtual ms, over 40 trials. Both have the 350 ms failure timeout.

| | Kill | Pause | Cannot send | Cannot receive | Stalled disk |
|---|---|---|---|---|---|
| Special cases | 10 / 23 | 311 / 359 | 312 / 362 | 355 / 477 | 306 / 358 |
| One schedule | 11 / 18 | 310 / 368 | 310 / 359 | 331 / 354 | 306 / 358 |

With two nodes killed, paused or cut off in any combination, the longest of 36 trials is 356 ms. After a 5 s stall of all
nodes and up to 21 s of lost PreVotes, vote requests or votes, a write succeeds at most 672 ms after the loss ends.

## Wrong guesses

- On disks that sync in seconds, leaders kept handing over. I delayed a new leader's first transfer by three times the
  duration of its election. A pause during the election made that unbounded, and stalled two seeds. With the new schedule the
  test passes without it.
- A failed node's shards were divided 3 to 1. I blamed leaderships that had moved away, and then ranks that were closer than
  the repeat interval, and changed both. A trace showed the cause: the directory shard was not counted.
- A replica with lost entries needs a new term, which the leader started only by a transfer. If no follower could lead, it
  waited forever. The leader now stands again itself.
