# Fixing a default cutoff

## Problem

A purge removed acknowledged puts that were sent long after it began, in two ways.

- **The value was chosen late.** It was whatever the voters reported when they answered: 200 ms later with two paused nodes, 500 ms
  if a leader failed during a move, and 8 s if another shard of the purge lacked a majority.
- **Leaders stamped below it.** The announcement was kept in memory, ignored beyond `--max-clock-offset`, and abandoned after 10 ms.
  With leaders at ±450 ms that lost puts for 886 ms, and after a step of all clocks, every put.

The first has a direct fix: a time limit, after which the purge fails. The second needs a protocol.

## Options for the second

| Option | Verdict |
|---|---|
| Commit an entry above the cutoff on each shard | Exact, but costs a sync per shard, and queues behind an overloaded leader's writes. |
| Depose a leader that does not confirm at once | Every pause of 50 ms under load would cause elections. |
| A floor on a quorum, and followers refuse entries below it | A new leader cannot tell a committed entry from a late one: each may be on one survivor and the dead leader. |
| A floor on a quorum, and a quorum round before every write | Uses no clock, but adds a round trip to every write. |
| The same, with a round that stays valid for 32 ms, and a wait of 40 ms for a silent leader | Built first, and removed. It is a lease: with the leader's clocks frozen, a later put was stamped 12 to 23 ms below the cutoff. An idle leader's first write also took another round trip. |
| **A floor on a quorum, and proof of what the leader stamps; failing that, a lower cutoff; failing that, an election** | Chosen. Writes pay nothing, and timers only schedule work. |

## Argument

Let a quorum Q hold the floor while its members' terms are at most T. Every replica message carries its sender's floor. A write that is
sent afterwards and commits has one of these terms:

- **Above T.** A member of Q voted for its leader after raising its floor, and the vote carried it.
- **Below T.** Impossible once an entry of T is committed: the write would precede that entry in the log, but did not exist yet. That
  covers the tails of all older leaders. Until then, a voter reports no *leader floor*.
- **T.** That leader stamps above its log and its node's floor. It reports the higher of the two, and a follower reports what it has seen
  of them. The cutoff may not exceed the highest such report.

A silent leader therefore has three outcomes, in this order:

| After | Step | Suffices when |
|---|---|---|
| 10 ms | The followers pass it the floor, and report its answer | Only its disk, or its link to the coordinator, has failed |
| 20 ms | The cutoff is lowered to its known floor | That covers every logged timestamp, as it usually does for one shard, and is [recent](bugs/silent-leader-purge-misses-import.md) |
| A third of the timeout | The voter with the best log campaigns, without a PreVote | Always, with a quorum |

A voter campaigns only after 40 ms of its own unanswered queries, so a paused coordinator deposes no one. That time grows with the sync
duration, and doubles with each term that committed nothing. Otherwise a stream of purges could interrupt every slow election.

A voter could report the floor, lose its disk, and rejoin through a leader that lacks the floor, all within one poll. The rejoin is
committed by a quorum of the others, so a member of Q has either passed on the floor or reports the rejoin. Reports have a checksum of the
logged rejoins, and an unknown one restarts the poll. `TestCutoffPollsAVoterAgainAfterItsRejoin` fails without that.
A sum of timestamps was not enough: on a shard ahead of the clocks, a discarded rejoin and the next leader's had the same one.

The 250 ms limit is measured by the caller's monotonic clock. If the caller itself is frozen, so is its call.

The floor is in the node's log, as the hard state of a group with no shard, so the witness and the loss records cover it. What is
stored leads the clock by 400 ms, so that frequent purges do not wait for a sync. It is one value per node, so one message
polls all of a node's shards. The cost: a purge of a shard that is ahead of the clocks moves the other shards ahead too.

With a floor, any value is a safe cutoff. It starts from the cluster's median clock, so that a receipt shows when its purge began.
A returned cutoff also stays valid when its entry is lost, which replaced the wait for its commit.

## Moves and splits

A voter used to refuse while it had an unapplied descriptor change, which only a leader could end. Quorums of consecutive generations
intersect, so it may answer while its log is one change ahead. A commit two generations ahead leaves both changes in the log of a member
of every old quorum, which then does not count. A parent that has yet to split also answers for its child, which has acknowledged nothing
on that node, unless a witness verified it and another copy of the disk may have.

A quorum two generations later need not intersect Q. A member of Q acknowledged that change, so whoever knows of its commit has the floor.
That must also hold after a crash, so a checkpoint waits until the floor is durable. [A review](replication-review.md) found that it did not.

## Cost

A cutoff first took 30 calls between nodes: three coordinators, two polls and five voters. Three changes, measured only together, cut that to 5:

- The first poll carries the current time as its floor, which is the cutoff unless a voter has logged a later timestamp.
- One cycle's polls share a call per node, and a report per shard.
- The client asks the second and third node only when the first is overdue. A paused first node now makes the cutoff 5 to 10 ms later,
  and a partitioned one 40 ms. It is a follower, so a paused leader does not.

CPU time of all five servers per call, in µs, from `BenchmarkOperations` with 64 callers for each operation. The three runs alternated on a
machine with three runnable threads per core.

| Call | Before | After |
|---|---|---|
| `GetTimestamp` of an idle shard | 388, 241, 441 | 101, 108, 134 |
| Put of 200 bytes | 265, 148, 227 | 230, 234, 266 |
| Range delete | 1,136, 741, 1,180 | 715, 853, 990 |

A range delete fell from 4.3 to 5.2 puts to 3.1 to 3.7, and misses the target of two. A profile shows no single cause of the rest: applying
takes 16%, of which the tombstone index is 6%, and log syncs take 15%.

## Wrong guesses

- An election seemed necessary for every silent leader. A test allows 50 ms for a cutoff with a paused leader, which would have meant
  deposing it after 25 ms. A leader stamps above its own log, so lowering the cutoff is enough there.
- Holding the GC threshold at the earliest recent time kept the history, but delayed erasure after a step backwards, whose end looks like a
  step forwards. `hlc.StepFilter` accepts a step in either direction only once it has lasted, and uses the lower of the two times.

## Request IDs after a step of the clocks

Three clocks a day ahead for 3 s raised the stored bound of request IDs by a day. Exactly-once only needs the bound to exceed every
*evicted* ID, so it now rises no further. The 10-minute window is checked by the leader, against clocks that can return, and eviction
follows the earliest time that the last 10 to 20 minutes imply.

That still blocked a shard if the error lasted over 10 minutes, because IDs made by the wrong clocks were then evicted. Refusing only
the evicted *intervals* would move the outage to the day when the true time reaches them. So the bound is kept per client, with its
highest evicted sequence, which a new request exceeds. A shard keeps 1,024 such records of 24 bytes; beyond that the lowest raise the
common bound. A node that starts under the wrong clocks cannot tell them from an outage. It takes both for a step, whose size is the
time by which the shard's GC threshold is overdue. The cost is that erasure resumes up to an hour later after a long outage.
