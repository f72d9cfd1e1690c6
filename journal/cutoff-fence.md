# Fixing a default cutoff

## Problem

A purge removed acknowledged puts that were sent long after it began, in two ways.

- **The value was chosen late.** It was whatever the voters reported when they answered: 200 ms later with two paused nodes, 500 ms
  if a leader failed during a move, and 8 s if another shard of the purge lacked a majority.
- **Leaders stamped below it.** The announcement was kept in memory, ignored beyond `--max-clock-offset`, and abandoned after 10 ms.
  With leaders at ±450 ms that lost puts for 886 ms, and after a step of all clocks, every put.

The first has a direct fix: a time limit, after which the purge fails. The second needs a protocol.

## Options for the second

Only the last was built.

| Option | Verdict |
|---|---|
| Commit an entry above the cutoff on each shard | Exact, but needs a leader. Detecting a paused one takes 500 ms, twice the limit. |
| Depose a leader that does not confirm at once | Every pause of 50 ms under load would cause elections. |
| A floor on a quorum, and followers refuse entries below it | A new leader cannot tell a committed entry from a late one: each may be on one survivor and the dead leader. |
| A floor on a quorum, and a quorum round before every write | Uses no clock, but adds a round trip to every write. |
| **The same, with a round that stays valid for 32 ms** | Chosen. Commits count as rounds, so only the first write after a pause waits. |

## Argument

Let a quorum Q hold the floor. Every replica message carries its sender's floor.

- **A ready leader confirmed in the highest term that Q reported.** It stamps above the floor. No older entry can commit. A later
  leader runs a round before its first write, and some member of Q has voted for it after raising its floor. No clock is involved.
- **No such leader confirmed.** The coordinator waits 40 ms. A write that arrives afterwards needs a round sent at most 32 ms earlier,
  hence after Q had the floor. This is the one use of clocks: the leader's *monotonic* clock must not run a fifth slower than the
  coordinator's. A virtual machine whose monotonic clock stops during a suspension can break it for 32 ms after it resumes, if it still
  leads and its wall clock is behind the cutoff. The 250 ms limit assumes the same of the caller's clock.

The floor is in the node's log, as the hard state of a group with no shard, so the witness and the loss records cover it. What is
stored leads the clock by 400 ms, so that frequent purges do not wait for a sync. It is one value per node, which lets a later version
poll all of a node's shards in one message. The cost: a purge of a shard that is ahead of the clocks moves the other shards ahead too.

With a floor, any value is a safe cutoff. It now includes the voters' median clock, so that a receipt shows when its purge began.
A returned cutoff also stays valid when its entry is lost, which replaced the wait for its commit.

## Moves and splits

A voter used to refuse while it had an unapplied descriptor change, which only a leader could end. Quorums of consecutive generations
intersect, so it may answer while its log is one change ahead. A commit two generations ahead leaves both changes in the log of a member
of every old quorum, which then does not count. A parent that has yet to split also answers for its child, which has acknowledged nothing
on that node, unless a witness verified it and another copy of the disk may have.

## Wrong guesses

- A lifetime of 64 ms was the first choice. An existing test allows 50 ms for a cutoff with a paused leader, so it was halved.
- Holding the GC threshold back after a step of the clocks kept the history, but delayed erasure after a step backwards. It was dropped.
- Two scenarios assumed that an isolated, idle leader logs a write. It no longer does.

## Request IDs after a step of the clocks

Three clocks a day ahead for 3 s raised the stored bound of request IDs by a day. Exactly-once only needs the bound to exceed every
*evicted* ID, so it now rises no further. The 10-minute window is checked by the leader, against clocks that can return, and eviction
follows the earliest time that the last 10 to 20 minutes imply. One case remains: IDs made by the wrong clocks are themselves evicted if
the error lasts over 10 minutes, and those shards then refuse IDs until the true time passes them.
